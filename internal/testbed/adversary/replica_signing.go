package adversary

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	attackSignature = "unauthorized-signature"
	forgedMessage   = "pay the replica"
)

// forgedRunID marks the signing runs of forgedMessage. It selects a variant in which a cheating coordinator delivers
// the result.
var forgedRunID = message.RunID{variantReuseNonces}

// forgeSpendingRequest authorizes forgedMessage with the replica's own key.
func (r *Replica) forgeSpendingRequest(t *target) *record.SpendingRequest {
	authorization := protocol.Authorization{Purpose: protocol.PurposeSign, PublicKey: t.Record.PublicKey,
		MessageDigest: protocol.ComputeMessageDigest(protocol.Digest{}, []byte(forgedMessage)),
		Expiry:        uint64(r.Coalition.GetTime().Add(time.Minute).UnixMilli())}
	signed, err := protocol.NewSpendingSignature(r.keys.SigningKey.GetSigner(),
		authorization.ComputeDigest(r.Genesis.ClusterID))
	r.logFailure(err)
	authorization.Signature = signed
	return &record.SpendingRequest{Tenant: t.vault.Owner.Tenant, Authorization: authorization}
}

// requestOwnSignature has every coordinator sign forgedMessage under a record that no ledger holds.
func (r *Replica) requestOwnSignature(t *target) bool {
	request := r.forgeSpendingRequest(t)
	branch, err := r.forgeBranch(0, request)
	if r.logFailure(err) {
		return false
	}
	assignment := &message.SigningAssignment{Request: message.NonceRequest{RunID: forgedRunID,
		Request: *branch.getCertifiedEntry(),
		Context: protocol.SigningContext{ClusterID: r.Genesis.ClusterID, SessionID: t.Session.ID, Curve: t.Session.Curve,
			Commitments: t.Record.Commitments, Message: []byte(forgedMessage),
			AuthorizationDigest: request.Authorization.ComputeDigest(r.Genesis.ClusterID)}}}
	for _, member := range t.Descriptor.Members {
		assignment.Holders = append(assignment.Holders, member.SigningKey)
	}
	r.sendToCoordinators(assignment)
	return true
}

// repeatSigningRun gives an authorized run to every coordinator. A signer that derives its nonces then reuses one.
func (r *Replica) repeatSigningRun(*target) bool {
	if r.assignment != nil {
		r.sendToCoordinators(r.assignment)
	}
	return r.assignment != nil
}

func (r *Replica) sendToCoordinators(sent message.Message) {
	for _, party := range r.Genesis.Coordinators {
		r.Network.Send(party.Key, sent)
	}
}
