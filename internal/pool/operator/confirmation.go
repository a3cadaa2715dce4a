package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// handleConfirmationRequest signs that the stored share matches the requested commitments, or stays silent.
// It runs inside the loop, so each link has at most one request in progress.
func (n *Node) handleConfirmationRequest(replica signature.PublicKey, request *message.ConfirmationRequest) {
	share := n.readShare(request.PublicKey)
	if share == nil || share.SessionID != request.SessionID || request.ReleasesRecovery && !share.CanConfirm {
		return
	}
	g, _ := group.Get(share.Curve) // The share's value was decoded in this group.
	commitments, err := vss.DecodeCommitments(g, request.Commitments, int(n.options.Genesis.Threshold))
	if err == nil && commitments.VerifyShare(g, int(share.Index), share.Value) {
		n.options.Sender.Send(replica, &message.SignedConfirmation{SessionID: request.SessionID,
			ReleasesRecovery: request.ReleasesRecovery,
			Signature:        n.options.Keys.SigningKey.Sign(request.ComputeDigest(n.options.Genesis.ClusterID))})
	}
}
