// Command keyforge runs every production role of Keyforge, and is its client.
package main

import (
	"github.com/fuller-keyforge/keyforge/internal/tools/cli"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func main() { command.RunMain(cli.Run) }
