package record

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Submission is the argument of the API's SubmitAdminAction.
type Submission struct {
	Record
	// BindingApprovals are signatures of Admit.ComputeBindingDigest. They are encoded only after an Admit, and stay out
	// of the ledger, because every key's credentials hold the admission in a format that names no authority.
	BindingApprovals []protocol.Approval
}

// Transcode implements wire.Value.
func (s *Submission) Transcode(c *wire.Codec) {
	s.Record.Transcode(c)
	if _, isAdmit := s.Body.(*Admit); isAdmit && c.HasSuffix(len(s.BindingApprovals) > 0) {
		wire.List(c, &s.BindingApprovals, protocol.MaxAdministratorCount)
	}
}

// ComputeBindingDigest returns what administrators sign besides the admission, so that their next change voids it.
// isRequired is false while authority has the administrators of the genesis.
func (a *Admit) ComputeBindingDigest(authority *protocol.Authority) (digest protocol.Digest, isRequired bool) {
	changed := authority.FindAdministratorChange()
	if changed == nil {
		return digest, false
	}
	admissionDigest, authorityDigest := a.Admission.ComputeDigest(authority.Genesis.ClusterID), changed.ComputeDigest()
	return protocol.ComputeDigest("admission-binding", admissionDigest[:], authorityDigest[:]), true
}
