package operator

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/node/cpuload"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func (n *Node) newSpendingPolicy() signing.Policy {
	return signing.Policy{Authority: n.options.Authority, WallClock: n.options.WallClock,
		EnrollmentDelay: n.options.EnrollmentDelay, CheckBranch: func() error { return cmp.Or(n.failure, n.checkBranch()) },
		ReadObservedDelayStart: n.readObservedDelayStart, ReadLink: n.readLink, StoreLink: n.storeLink,
		ReadUnverifiedLink: n.readUnverifiedLink, WasApproverRemoved: n.wasApproverRemoved,
		StoreActiveRoot: n.storeActiveRoot, CheckActiveRoot: n.checkActiveRoot, LastResort: &n.recoveries.lastResort}
}

func (n *Node) newSigner() *signing.Signer {
	return signing.NewSigner(signing.SignerConfig{
		Policy: n.newSpendingPolicy(), SigningKey: n.options.Keys.SigningKey, Loop: n.loop, Sender: n.options.Sender,
		Random: n.options.Random, Logger: n.logger, FindShare: n.findSigningShare, FindCommittee: n.findCommittee,
		IsEjected: n.isEjected, IsOperator: n.isOperator, StoreAccusation: n.storeAccusation,
		IsBusy: n.isBusy, OnECDSARun: n.options.OnECDSARun,
	})
}

// maxIdleLoad is the CPU utilization, in percent, up to which the operator creates ECDSA setups in advance.
const maxIdleLoad = 60

// isBusy implements signing.SignerConfig.IsBusy.
func (n *Node) isBusy() bool {
	if n.options.MeasureLoad == nil {
		return false
	}
	load := n.options.MeasureLoad()
	return load == cpuload.Unknown || load > maxIdleLoad
}

// findSigningShare implements signing.SignerConfig.FindShare.
func (n *Node) findSigningShare(publicKey []byte, session protocol.SessionID, done func(signing.Share)) {
	report := func(share *Share, err error) {
		if err != nil || share.SessionID != session {
			return
		}
		if pin, err := n.readPin(share); err == nil {
			done(signing.Share{Index: share.Index, Value: share.Value, Pin: pin})
		}
	}
	if stored := n.readShare(publicKey); stored != nil && stored.SessionID == session {
		report(stored, nil)
	} else {
		n.fetchShare(publicKey, report)
	}
}
