package apiserver

import (
	"bytes"
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// isRemovedSubmitter reports whether a removed administrator calls SubmitAdminAction. It may have removed itself, and
// must then learn whether that is committed.
func (s *server) isRemovedSubmitter(procedure string, key signature.PublicKey) bool {
	if procedure != keyforgev1.KeyforgeServiceSubmitAdminActionProcedure {
		return false
	}
	authority := s.getAuthority()
	return authority.HasListedAdministratorKey(key) && !protocol.ContainsParty(authority.Administrators, key)
}

// confirmAuthorityChange serves such a call. It submits nothing, and returns nil only if action is an authority change
// that is committed and confirmed.
func (s *server) confirmAuthorityChange(ctx context.Context, action []byte) error {
	var decoded record.Record
	var changed *protocol.Authority
	if wire.Decode(action, &decoded) == nil {
		if _, change := record.GetAuthorityChange(decoded.Body); change != nil {
			changed = s.getAuthority().FindLatest(func(a *protocol.Authority) bool {
				return a.Number == change.Number && a.Change != nil &&
					bytes.Equal(wire.Encode(a.Change), wire.Encode(&change.AuthorityChange))
			})
		}
	}
	if changed == nil {
		return refusal.New(refusal.PermissionDenied, "the administrators have removed this certificate")
	}
	if !s.Backend.GetView().GetAuthority().Extends(changed) {
		return refusal.New(refusal.NoQuorum, "%s follows authority change %d, but its ledger lacks it yet",
			s.getReplicaName(s.ownIndex), changed.Number)
	}
	return nil
}
