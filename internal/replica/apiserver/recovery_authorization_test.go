package apiserver

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRecoveryNeedsAQuorumAndTheUnusedNonce(t *testing.T) {
	authority := ledgertest.NewCluster(4, 4, 3).Genesis.GetAuthority()
	signAction := func(action record.Action, expiry time.Time, signerCount int) *record.SignedAction {
		signed := &record.SignedAction{Action: action, Expiry: record.NewTimestamp(expiry)}
		digest := signed.ComputeDigest(authority.Genesis.ClusterID)
		signed.Approvals = ledgertest.SignAsCurrentQuorum(authority, digest)[:signerCount]
		return signed
	}
	guard := new(recoveryGuard)
	nonces := []uint64{guard.getNonce()}
	now, recovery := ledgertest.Now, &record.RecoverLedger{RestartTerm: 1, Nonces: nonces}
	for name, request := range map[string]*record.SignedAction{
		"valid":         signAction(recovery, now, 2),
		"no signature":  signAction(recovery, now, 0),
		"one signature": signAction(recovery, now, 1),
		"expired":       signAction(recovery, now.Add(-time.Second), 2),
		"other nonce":   signAction(&record.RecoverLedger{RestartTerm: 1, Nonces: []uint64{2}}, now, 2),
		"other action":  signAction(&record.RevokeAuditor{Name: "a"}, now, 2),
	} {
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
