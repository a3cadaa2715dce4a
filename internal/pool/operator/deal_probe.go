package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// handleDealProbe stays silent only if the key file lacks the secret that a dealing needs. Silence makes draws skip the
// operator, so it must not depend on anything that one replica controls: a quota, a fork or a stale epoch number.
func (n *Node) handleDealProbe(replica signature.PublicKey, probe *message.DealProbe) {
	epochs := n.epochs.set
	hasLaterEpoch := len(epochs) > 0 && epochs[len(epochs)-1].getNumber() > probe.Epoch
	if hasLaterEpoch || epochs.hasEpoch(probe.Epoch, probe.ExchangeKey) {
		n.options.Sender.Send(replica, new(message.DealProbeResponse))
	}
}
