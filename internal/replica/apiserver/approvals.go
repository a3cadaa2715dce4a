package apiserver

import (
	"cmp"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// parseApprovals returns nil for an absent source.
func parseApprovals(source *keyforgev1.Approvals) (_ *protocol.SpendingApprovals, err error) {
	if source == nil {
		return nil, nil
	}
	proofLength, signatureCount := len(source.GetProof()), len(source.GetSignatures())
	if proofLength > protocol.MaxApprovalProofLength || signatureCount > protocol.MaxApproverCount {
		return nil, refusal.New(refusal.InvalidArgument, "approvals has %d proof elements and %d signatures, expected at "+
			"most %d and %d", proofLength, signatureCount, protocol.MaxApprovalProofLength, protocol.MaxApproverCount)
	}
	approvals := &protocol.SpendingApprovals{Expiry: source.GetExpiryMs(), Proof: make([]protocol.Digest, proofLength),
		Signatures: make([]protocol.SpendingSignature, signatureCount), PolicyEpoch: source.GetPolicyEpoch()}
	for index, sibling := range source.GetProof() {
		err = cmp.Or(err, copyFixedField(approvals.Proof[index][:], sibling, "an element of approvals.proof"))
	}
	for index, signed := range source.GetSignatures() {
		err = cmp.Or(err, copySpendingSignature(&approvals.Signatures[index], signed, "approvals.signatures"))
	}
	return approvals, err
}

// checkVoidApprovals spares request a record if holders would refuse it for a removed approver. It also refuses
// approvals that were used before protocol version 7.
func (s *server) checkVoidApprovals(request *record.SpendingRequest) error {
	if request.Approvals == nil {
		return nil
	}
	view := s.Backend.GetView()
	history, err := s.recentLinks.readHistory(view, request.Tenant)
	if err != nil {
		return err
	}
	if err := request.Approvals.CheckRemovals(func(key protocol.SpendingKey) (bool, error) {
		return history.restoredApprovers[string(key)], nil
	}); err != nil {
		return refusal.New(refusal.Rejected, "%v", err)
	}
	return s.earlierApprovals.checkUnused(view, history.selection, request)
}

func encodeKeys(keys []wire.Hex) (encoded []string) {
	for _, key := range keys {
		encoded = append(encoded, key.String())
	}
	return encoded
}
