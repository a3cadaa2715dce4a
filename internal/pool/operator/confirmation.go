package operator

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// confirmationDelay lets the responses to one packet of the leader's requests share a packet too.
const confirmationDelay = 10 * time.Millisecond

// maxCachedCheckCount covers the reshares of the few seconds within which the leader asks for their confirmations.
const maxCachedCheckCount = 512

// shareCheckCache holds the results of computeShareCheckDigest for shares that match their commitments. It is emptied
// in halves: a new digest replaces the older map once the newer one is full.
type shareCheckCache struct{ newer, older map[protocol.Digest]bool }

func computeShareCheckDigest(entry *sharestore.Entry, share group.Scalar, commitments []byte) protocol.Digest {
	return protocol.ComputeDigest("share-check", []byte{byte(entry.Curve), byte(entry.Index)}, share.Append(nil),
		commitments)
}

// rememberShareCheck spares the confirmation of a newly derived share the check that its derivation has made.
func (n *Node) rememberShareCheck(d *derivation) {
	if d.entry == nil || d.err != nil || d.entry.Generation == 0 && d.outcome.RecoveryData == nil {
		return
	}
	cache := &n.passedChecks
	if cache.newer == nil || len(cache.newer) == maxCachedCheckCount {
		cache.newer, cache.older = make(map[protocol.Digest]bool), cache.newer
	}
	cache.newer[computeShareCheckDigest(d.entry, d.share, d.outcome.Record.Commitments)] = true
}

func (n *Node) matchesCommitments(share *Share, encoded []byte) bool {
	digest := computeShareCheckDigest(share.Entry, share.Value, encoded)
	if n.passedChecks.newer[digest] || n.passedChecks.older[digest] {
		return true
	}
	g, _ := group.Get(share.Curve) // The share's value was decoded in this group.
	commitments, err := vss.DecodeCommitments(g, encoded, int(n.options.Genesis.Threshold))
	return err == nil && commitments.VerifyShare(g, int(share.Index), share.Value)
}

// handleConfirmationRequest signs that the stored share matches the requested commitments, or stays silent.
// It runs inside the loop, so each link has at most one request in progress.
func (n *Node) handleConfirmationRequest(replica signature.PublicKey, request *message.ConfirmationRequest) {
	share := n.readShare(request.PublicKey)
	if share == nil || share.SessionID != request.SessionID || request.ReleasesRecoveryData && !share.CanConfirm {
		return
	}
	if n.matchesCommitments(share, request.Commitments) {
		n.confirmationSender.Send(replica, &message.SignedConfirmation{SessionID: request.SessionID,
			ReleasesRecoveryData: request.ReleasesRecoveryData,
			Signature:            n.options.Keys.SigningKey.Sign(request.ComputeDigest(n.options.Genesis.ClusterID))})
	}
}
