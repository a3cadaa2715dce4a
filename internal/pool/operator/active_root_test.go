package operator

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestReplacementInAFalseChainEndsTheSigningOfTheLeakedKey(t *testing.T) {
	f, database := newFixture(t), kvtest.NewMemory()
	p, clusterID, recoveryKey := f.startProcess(database), f.cluster.Genesis.ClusterID, ledgertest.GetRecoveryKey("alice")
	newChain := func(tenant, keyName string) protocol.CredentialChain {
		return protocol.CredentialChain{Root: protocol.ChainRoot{Tenant: tenant,
			SpendingKey: ledgertest.EncodeKey(protocoltest.NewKey(keyName).GetSigner()),
			RecoveryKey: ledgertest.EncodeKey(recoveryKey)}}
	}
	replaceKey := func(chain protocol.CredentialChain, keyName string) protocol.CredentialChain {
		chain = ledgertest.ExtendChain(clusterID, chain, protocoltest.NewKey(keyName).GetSigner(), recoveryKey)
		p.rememberChain(&chain)
		return chain
	}
	requireResult := func(chain protocol.CredentialChain, keyName string, isExpected bool) {
		t.Helper()
		policy := p.newSpendingPolicy()
		err := policy.VerifyGrant(&protocol.Grant{Opening: &protocol.PinOpening{Chain: chain},
			Authorization: ledgertest.SignAuthorization(clusterID, protocoltest.NewKey(keyName).GetSigner(),
				protocol.Authorization{Purpose: protocol.PurposeSign,
					Expiry: uint64(policy.WallClock().Add(time.Minute).UnixMilli())})}, protocol.PurposeSign)
		if (err == nil) != isExpected || err != nil && !strings.Contains(err.Error(), "has signed a later link") {
			t.Errorf("the error for key %q is %v, expected a signature: %t", keyName, err, isExpected)
		}
	}
	leaked := replaceKey(newChain("alice", "first"), "leaked")
	requireResult(leaked, "leaked", true)
	replaceKey(newChain("alice", "key of the replicas"), "next")
	p = f.startProcess(database.Clone())
	p.rememberChain(&leaked) // A repeated record changes nothing.
	requireResult(leaked, "leaked", false)
	requireResult(newChain("bob", "other tenant"), "other tenant", true)
	requireResult(replaceKey(leaked, "next"), "next", true)

	enrolledAgain := newChain("alice", "after the last resort")
	requireResult(enrolledAgain, "after the last resort", false)
	p.retention.restartCopy(1)
	requireResult(enrolledAgain, "after the last resort", true)
}
