// Command keyforge runs every production role of Keyforge, and is its client.
package main

import (
	"github.com/fuller-keyforge/keyforge/internal/cli"
	"github.com/fuller-keyforge/keyforge/internal/command"
)

func main() { command.RunMain(cli.Run) }
