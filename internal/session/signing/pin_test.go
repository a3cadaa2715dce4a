package signing

import (
	"bytes"
	"crypto"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func deriveSigner(name string) crypto.Signer { return protocoltest.NewKey(name).GetSigner() }

func newChain(spendingKey, recoveryKey string) protocol.CredentialChain {
	return protocol.CredentialChain{Root: protocol.ChainRoot{Tenant: "tenant",
		SpendingKey: ledgertest.EncodeKey(deriveSigner(spendingKey)),
		RecoveryKey: ledgertest.EncodeKey(deriveSigner(recoveryKey))}}
}

// newPinnedFixture pins the share to the chain of the keys with the names "credential" and "recovery".
func newPinnedFixture(t *testing.T) *signerFixture {
	f := newSignerFixture(t)
	opening := &protocol.PinOpening{Salt: protocol.Digest{1}, Chain: newChain("credential", "recovery")}
	f.pin = protocol.ComputePin(protocol.SchemeSchnorr, opening.Salt,
		opening.Chain.Root.ComputeDigest(f.genesis.ClusterID))
	f.body.Opening = opening
	return f
}

// requestSignedBy starts a new run, whose request has the signatures of signer and of all replicas.
func (f *signerFixture) requestSignedBy(signer string) {
	f.request.RunID[0]++
	f.body.Authorization.MessageDigest = protocol.ComputeMessageDigest(f.request.Salt, f.request.Context.Message)
	f.body.Authorization = ledgertest.SignAuthorization(f.genesis.ClusterID, deriveSigner(signer), f.body.Authorization)
	f.certifyBody(protocol.RefereeCount)
	f.HandleMessage(f.genesis.Coordinators[0].Key, &f.request)
}

func (f *signerFixture) addLink(spendingKey, signer string) {
	chain := &f.body.Opening.Chain
	*chain = ledgertest.ExtendChain(f.genesis.ClusterID, *chain, deriveSigner(spendingKey), deriveSigner(signer))
}

// requireLog checks the log since the last call, and the number of messages so far.
func (f *signerFixture) requireLog(expectedText string, expectedCount int) {
	f.Helper()
	if !strings.Contains(f.log.String(), expectedText) || len(f.sent) != expectedCount {
		f.Fatalf("the log is %q after %d messages, expected %q after %d", &f.log, len(f.sent), expectedText, expectedCount)
	}
	f.log.Reset()
}

func TestPinnedShareRefusesAWrongPinChainOrLink(t *testing.T) {
	for _, c := range []struct {
		name, signer, expectedText string
		change                     func(*signerFixture)
	}{
		{"no chain", "thief", "holds no credential chain", func(f *signerFixture) { f.body.Opening = nil }},
		{"another key", "thief", "not the current spending key", func(*signerFixture) {}},
		{"recovery key", "recovery", "not the current spending key", func(*signerFixture) {}},
		{"salt", "credential", "the key's pin", func(f *signerFixture) { f.body.Opening.Salt[0]++ }},
		{"tenant", "credential", "the key's pin", func(f *signerFixture) { f.body.Opening.Chain.Root.Tenant = "other" }},
		{"first spending key", "thief", "the key's pin", func(f *signerFixture) {
			f.body.Opening.Chain = newChain("thief", "recovery")
		}},
		{"own recovery key", "thief", "the key's pin", func(f *signerFixture) {
			f.body.Opening.Chain = newChain("credential", "thief")
			f.addLink("thief", "thief")
		}},
		{"link by the spending key", "thief", "is invalid", func(f *signerFixture) { f.addLink("thief", "credential") }},
		{"link of another chain", "thief", "is invalid", func(f *signerFixture) {
			f.body.Opening.Chain.Latest = ledgertest.ExtendChain(f.genesis.ClusterID, newChain("other", "recovery"),
				deriveSigner("thief"), deriveSigner("recovery")).Latest
		}},
		{"changed sequence", "next", "is invalid", func(f *signerFixture) {
			f.addLink("next", "recovery")
			f.body.Opening.Chain.Latest.Sequence++
		}},
		{"unsigned link 0", "thief", "sequence of a later link is 0", func(f *signerFixture) {
			f.body.Opening.Chain.Latest = &protocol.ChainLink{SpendingKey: ledgertest.EncodeKey(deriveSigner("thief"))}
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newPinnedFixture(t)
			c.change(f)
			f.requestSignedBy(c.signer)
			f.requireLog(c.expectedText, 0)
			f.requireResult(f.continueRun(f.genesis.Coordinators[0].Key, &message.PartialRequest{RunID: f.request.RunID}),
				"is unknown", 0)
		})
	}
}

func TestHolderRefusesEveryLinkBelowTheHighestThatItHasSeen(t *testing.T) {
	f := newPinnedFixture(t)
	f.request.RunID[0]-- // requestPartial uses the zero ID.
	f.requestSignedBy("credential")
	f.requireResult(f.requestPartial(0), "", 2)
	f.requireLog("msg=signed", 2)

	first := f.body.Opening.Chain
	f.addLink("second", "recovery")
	second := f.body.Opening.Chain
	f.requestSignedBy("second")
	f.requireResult(f.requestPartial(1), "has replaced spending key", 3)

	f.body.Opening.Chain = first
	f.requestSignedBy("credential")
	f.requireLog("has replaced spending key", 3)
	f.addLink("sibling", "recovery")
	f.requestSignedBy("sibling")
	f.requireLog("has replaced spending key", 3)

	f.body.Opening.Chain.Latest = &protocol.ChainLink{Sequence: 1, SpendingKey: second.Latest.SpendingKey}
	f.requestSignedBy("second")
	f.requireLog("is invalid", 3)

	f.addLink("third", "recovery")
	f.requestSignedBy("third")
	f.body.Opening.Chain = second
	f.requestSignedBy("second")
	f.requireLog("has replaced spending key", 4)
}

// A cloned virtual machine can repeat the output of its random source, and a coordinator a run's ID.
func TestRepeatedRandomnessYieldsDistinctNoncesForDistinctRequests(t *testing.T) {
	f := newSignerFixture(t)
	for index := range 2 {
		f.config.Random = protocoltest.NewRandom("snapshot")
		f.request.RunID, f.request.Context.Message = message.RunID{}, []byte{byte(index)}
		f.requestSignedBy("credential")
		f.loop.Advance(runTimeout)
	}
	if bytes.Equal(f.sent[0].(*message.NonceResponse).Nonce.Points, f.sent[1].(*message.NonceResponse).Nonce.Points) {
		t.Error("two runs with different messages have the same nonce")
	}
}

func TestSignerLimitsTheRunsOfOneAuthorization(t *testing.T) {
	f := newSignerFixture(t)
	for range 200 {
		f.requestSignedBy("credential")
	}
	f.requireLog("runs with this authorization", maxRunsPerAuthorization)
	if f.lookupCount != maxRunsPerAuthorization {
		t.Errorf("200 runs caused %d lookups, expected %d", f.lookupCount, maxRunsPerAuthorization)
	}
	f.requireResult(f.joinRun(f.genesis.Coordinators[1].Key, &f.request), "", maxRunsPerAuthorization+1)
	f.loop.Advance(runTimeout)
	f.requireResult(f.requestNonce(), "", maxRunsPerAuthorization+2)
}

// The ledger compares the expiry only with the record's time, which the leader chooses.
func TestSignerRefusesAnExpiryBeyondTheMaximumLifetime(t *testing.T) {
	f := newPinnedFixture(t)
	latest := f.now.Add(protocol.MaxAuthorizationLifetime + protocol.MaxClockLag)
	f.body.Authorization.Expiry = uint64(latest.Add(time.Millisecond).UnixMilli())
	f.requestSignedBy("credential")
	f.requireLog("expires after", 0)
	f.body.Authorization.Expiry--
	f.requestSignedBy("credential")
	f.requireLog("", 1)
}

func TestUnverifiedLinkAppliesOnlyIfTheRecoveryKeySignedIt(t *testing.T) {
	for signer, expectedKey := range map[string]string{"recovery": "next", "thief": "credential"} {
		f := newPinnedFixture(t)
		chains := map[string]protocol.CredentialChain{"credential": f.body.Opening.Chain}
		f.addLink("next", signer)
		chains["next"] = f.body.Opening.Chain
		policy := f.config.Policy
		policy.ReadUnverifiedLink = func(protocol.Digest) (protocol.ChainLink, error) { return *chains["next"].Latest, nil }
		for _, key := range []string{"credential", "next"} {
			if err := policy.RememberChain(new(chains[key])); (err == nil) != (key == expectedKey) {
				t.Errorf("with an unverified link by %s, the result for key %s is %v", signer, key, err)
			}
		}
	}
}
