// Command keyforge-testbed runs load, cheaters and faults against a cluster, and checks its promises.
package main

import (
	"github.com/fuller-keyforge/keyforge/internal/command"
	testbedcli "github.com/fuller-keyforge/keyforge/internal/testbed/cli"
)

func main() { command.RunMain(testbedcli.Run) }
