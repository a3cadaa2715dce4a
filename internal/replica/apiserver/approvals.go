package apiserver

import (
	"cmp"
	"time"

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
		Signatures: make([]protocol.SpendingSignature, signatureCount)}
	for index, sibling := range source.GetProof() {
		err = cmp.Or(err, copyFixedField(approvals.Proof[index][:], sibling, "an element of approvals.proof"))
	}
	for index, signed := range source.GetSignatures() {
		err = cmp.Or(err, copySpendingSignature(&approvals.Signatures[index], signed, "approvals.signatures"))
	}
	return approvals, err
}

// checkVoidApprovals refuses a request that needs an approval from before the removal of its approver, who has been
// added again. An approval has no date, but a request that expires early enough may have existed at the removal.
func (s *server) checkVoidApprovals(request *record.SpendingRequest) error {
	if request.Approvals == nil {
		return nil
	}
	view := s.Backend.GetView()
	var remaining []protocol.SpendingSignature
	var refused error
	for _, signed := range request.Approvals.Signatures {
		removalTime, err := s.recentLinks.readRemovalTime(view, request.Tenant, signed.Key)
		if err != nil {
			return err
		}
		if request.Approvals.Expiry > uint64(removalTime.ToTime().Add(protocol.MaxApprovalLifetime).UnixMilli()) ||
			time.Until(removalTime.ToTime()) > maxLinkClockLead {
			remaining = append(remaining, signed)
		} else {
			refused = refusal.New(refusal.Rejected, "approver %x was removed, or restored after a disaster recovery, at %s, "+
				"which voids its approval of every request that expires within %v of that; create a new request with the "+
				"default lifetime", signed.Key, removalTime, protocol.MaxApprovalLifetime)
		}
	}
	if refused == nil {
		return nil
	}
	enrollment, err := view.GetEnrollment(request.Tenant)
	// The ledger has its own reason to refuse a request whose approvers are not those of the policy.
	reduced := &record.SpendingRequest{Approvals: &protocol.SpendingApprovals{Signatures: remaining}}
	if err != nil || enrollment.CheckApprovers(request) != nil || enrollment.CheckApprovers(reduced) == nil {
		return err
	}
	return refused
}

func encodeKeys(keys []wire.Hex) (encoded []string) {
	for _, key := range keys {
		encoded = append(encoded, key.String())
	}
	return encoded
}
