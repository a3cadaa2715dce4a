package operator

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signing"
)

func (n *Node) newSpendingPolicy() signing.Policy {
	return signing.Policy{Authority: n.options.Authority, WallClock: n.options.WallClock,
		EnrollmentDelay: n.options.EnrollmentDelay, CheckBranch: func() error { return cmp.Or(n.failure, n.checkBranch()) },
		ReadObservedDelayStart: n.readObservedDelayStart}
}

func (n *Node) newSigner() *signing.Signer {
	return signing.NewSigner(signing.SignerConfig{
		Policy: n.newSpendingPolicy(), SigningKey: n.options.Keys.SigningKey, Loop: n.loop, Sender: n.options.Sender,
		Random: n.options.Random, Logger: n.logger, FindShare: n.findSigningShare,
	})
}

// findSigningShare implements signing.SignerConfig.FindShare.
func (n *Node) findSigningShare(publicKey []byte, session protocol.SessionID, done func(protocol.Index, group.Scalar)) {
	if stored := n.readShare(publicKey); stored != nil && stored.SessionID == session {
		done(stored.Index, stored.Value)
		return
	}
	n.fetchShare(publicKey, func(share *Share, err error) {
		if err == nil && share.SessionID == session {
			done(share.Index, share.Value)
		}
	})
}
