package apiserver

import (
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestRecoveryNeedsAQuorumForExactlyThatRequest(t *testing.T) {
	authority, intact := ledgertest.NewCluster(4, 4, 3).Genesis.GetAuthority(), []string{"a", "b", "c"}
	signAction := func(action record.Action, expiry time.Time, signerCount int) []byte {
		signed := &record.SignedAction{Action: action, Expiry: record.NewTimestamp(expiry)}
		digest := signed.ComputeDigest(authority.Genesis.ClusterID)
		signed.Approvals = ledgertest.SignAsCurrentQuorum(authority, digest)[:signerCount]
		return wire.Encode(signed)
	}
	guard := new(recoveryGuard)
	nonces := []uint64{guard.getNonce()}
	now, recovery := ledgertest.Now, &record.RecoverReferee{Intact: intact, Nonces: nonces}
	for name, authorization := range map[string][]byte{
		"valid":          signAction(recovery, now, 2),
		"missing":        nil,
		"one signature":  signAction(recovery, now, 1),
		"expired":        signAction(recovery, now.Add(-time.Second), 2),
		"other replicas": signAction(&record.RecoverReferee{Intact: []string{"a", "b", "d"}, Nonces: nonces}, now, 2),
		"other term":     signAction(&record.RecoverReferee{Intact: intact, RestartTerm: 1, Nonces: nonces}, now, 2),
		"other action":   signAction(&record.RevokeAuditor{Name: "a"}, now, 2),
	} {
		request := &keyforgev1.RecoverReplicaRequest{Intact: intact, Authorization: authorization}
		guard.nonce.Store(nonces[0])
		if err := guard.verifyRecovery(authority, request, now); (err == nil) != (name == "valid") {
			t.Errorf("%s: the error is %v", name, err)
		}
		guard.consumeAuthorization(request)
		for _, later := range []*recoveryGuard{guard, new(recoveryGuard)} {
			later.getNonce()
			if later.verifyRecovery(authority, request, now) == nil {
				t.Errorf("%s: a replay is accepted", name)
			}
		}
	}
}

func TestLossyRecoveryNeedsTheSignedSizeAndRoot(t *testing.T) {
	authority, guard := ledgertest.NewCluster(4, 4, 3).Genesis.GetAuthority(), new(recoveryGuard)
	recovery := &record.RecoverReferee{RestartTerm: 1, Nonces: []uint64{guard.getNonce()}, Size: 7, Root: [32]byte{1}}
	signed := ledgertest.SignCurrentAction(authority, recovery)
	verify := func(size uint64, root protocol.Digest) error {
		return guard.verifyRecovery(authority, &keyforgev1.RecoverReplicaRequest{RestartTerm: 1, LedgerSize: size,
			LedgerRoot: root.String(), Authorization: wire.Encode(signed)}, signed.Expiry.ToTime())
	}
	if verify(8, recovery.Root) == nil || verify(7, protocol.Digest{2}) == nil {
		t.Fatal("a request with another size or root is accepted")
	}
	if err := verify(7, recovery.Root); err != nil {
		t.Fatal(err)
	}
}
