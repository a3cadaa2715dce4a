package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/pads"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func (n *Node) startPads() {
	config := pads.Config{Genesis: n.options.Genesis, Loop: n.loop, Sender: n.options.Sender, Links: n.link,
		GetKeyring: n.host.GetKeyring, Random: n.options.Random, Logger: n.logger,
		FindWorker: func(index int) (signature.PublicKey, bool) { return n.findWorker(index, message.DutyPads) }}
	n.padInventory, n.padCommitter = pads.NewInventory(config), pads.NewCommitter(config)
}

// handlePadMessage handles a message of relay, which is replica or its worker.
func (n *Node) handlePadMessage(replica int, relay signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.PadCommitmentRequest:
		n.padCommitter.HandleRequest(replica, relay, received)
	case *message.PadRecipientList:
		n.padInventory.HandleRecipientList(replica, received)
	case *message.PadDelivery:
		n.padInventory.HandleDelivery(replica, received)
	}
}
