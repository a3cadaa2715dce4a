package operator

import "github.com/fuller-keyforge/keyforge/internal/pool/pads"

func (n *Node) startPads() {
	config := pads.Config{Genesis: n.options.Genesis, Loop: n.loop, Sender: n.options.Sender, Links: n.link,
		GetKeyring: n.host.GetKeyring, Random: n.options.Random, Logger: n.logger}
	n.padInventory, n.padCommitter = pads.NewInventory(config), pads.NewCommitter(config)
}
