// Command keyforge-testbed runs load, cheaters and faults against a cluster, and checks its promises.
package main

import (
	testbedcli "github.com/fuller-keyforge/keyforge/internal/testbed/cli"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func main() { command.RunMain(testbedcli.Run) }
