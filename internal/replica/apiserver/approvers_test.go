package apiserver_test

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func derivePublicKey(name string) crypto.PublicKey {
	return protocoltest.NewKey(name).GetSigner().Public()
}

var twoApprovers = client.ApprovalPolicy{Quorum: 2,
	Approvers: []crypto.PublicKey{derivePublicKey("first approver"), derivePublicKey("second approver")}}

// runWithEachApproverVersion calls run in a subtest for each protocol version that has approvers.
func runWithEachApproverVersion(t *testing.T, run func(*testing.T, *virtualService)) {
	for version := protocol.Version6; version <= protocol.LatestVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			runVirtualService(t, func(t *testing.T, s *virtualService) {
				s.fixture.CommitAction(&record.SetProtocolVersion{Version: version})
				run(t, s)
			})
		})
	}
}

func TestOfflineMachineIsShownThePolicyOfEachLink(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		var shown string
		recoveryKey := ledgertest.GetRecoveryKey("alice")
		offline := &client.OfflineSigner{PublicKey: recoveryKey.Public(),
			RequestSignature: func(text string) (client.Hex, error) {
				request := protocoltest.Require(client.ParseRecoveryRequest(text))
				shown = request.String()
				return request.SignRequest(recoveryKey)
			}}
		requireLink := func(expected string, quorum uint32) func(*client.SpendingKeyStatus, error) {
			return func(status *client.SpendingKeyStatus, err error) {
				t.Helper()
				if err != nil || !strings.Contains(shown, expected) || status.GetApprovalPolicy().GetQuorum() != quorum {
					t.Fatalf("the machine shows %q, expected %q; the status is %v (%v)", shown, expected, status, err)
				}
				shown = ""
			}
		}
		c, approver := s.connectClient(t, "alice", s.endpoints...), fmt.Sprintf("%x", twoApprovers.Approvers[0])
		requireLink(approver, 2)(c.EnrollApprovers(t.Context(), derivePublicKey("spending"), twoApprovers, offline))
		requireLink("need 2 of the approvers", 2)(c.ReplaceSpendingKey(t.Context(), derivePublicKey("next"), offline))
		requireLink("need no approver, which REMOVES", 0)(
			c.EnrollApprovers(t.Context(), derivePublicKey("next"), client.ApprovalPolicy{}, offline))
		requireLink("need no approver", 0)(c.ReplaceSpendingKey(t.Context(), derivePublicKey("last"), offline))
	})
}

func TestNoSpendingKeyGetsAStricterPolicyThanAnEarlierLinkGaveIt(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		c, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
		protocoltest.Require(c.EnrollCredentials(t.Context(), client.Enrollment{RecoveryKey: recoveryKey.Public(),
			SpendingKey: client.NewPrivateKey(protocoltest.NewKey("first").GetSigner())}))
		for _, name := range []string{"second", "third"} {
			protocoltest.Require(c.ReplaceSpendingKey(t.Context(), derivePublicKey(name), recoveryKey))
		}
		requireRefusal := func(call func() (*client.SpendingKeyStatus, error)) {
			t.Helper()
			size := s.fixture.GetView().Size
			_, err := call()
			if requireError(t, err, client.ErrConflict, "with a new key"); s.fixture.GetView().Size != size {
				t.Error("the refused call has added a record")
			}
		}
		// The SDK refuses the keys that it knows of without a signature, so it needs no honest replica for those.
		refusingSigner := &client.OfflineSigner{PublicKey: recoveryKey.Public(),
			RequestSignature: func(string) (client.Hex, error) { return nil, errors.New("a signature was requested") }}
		for name, signer := range map[string]crypto.Signer{"first": refusingSigner, "second": recoveryKey,
			"third": refusingSigner} {
			requireRefusal(func() (*client.SpendingKeyStatus, error) {
				return c.EnrollApprovers(t.Context(), derivePublicKey(name), twoApprovers, signer)
			})
		}
		protocoltest.Require(c.EnrollApprovers(t.Context(), derivePublicKey("fourth"), twoApprovers, recoveryKey))
		for _, name := range []string{"first", "second", "third"} { // A replacement copies the policy.
			requireRefusal(func() (*client.SpendingKeyStatus, error) {
				return c.ReplaceSpendingKey(t.Context(), derivePublicKey(name), recoveryKey)
			})
		}
		weakerPolicy := client.ApprovalPolicy{Quorum: 2,
			Approvers: append([]crypto.PublicKey{derivePublicKey("third approver")}, twoApprovers.Approvers...)}
		protocoltest.Require(c.EnrollApprovers(t.Context(), derivePublicKey("fourth"), weakerPolicy, recoveryKey))
		requireRefusal(func() (*client.SpendingKeyStatus, error) {
			return c.EnrollApprovers(t.Context(), derivePublicKey("fourth"), twoApprovers, refusingSigner)
		})
	})
}

func TestReplacementDoesNotCopyThePolicyOfAnEarlierLink(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		c, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
		spendingKey := derivePublicKey("spending")
		protocoltest.Require(c.EnrollApprovers(t.Context(), spendingKey, client.ApprovalPolicy{}, recoveryKey))
		// This host has enrolled approvers in a later link, which the ledger lacks.
		trusted := c.GetTrustedChain()
		trusted.PolicySequence = protocoltest.Require(c.GetSpendingKey(t.Context())).GetLinkSequence() + 1
		host := s.openClient(t, "alice",
			client.Config{Endpoints: s.endpoints, TrustedChain: trusted, DialContext: s.dialAddress})
		_, err := host.ReplaceSpendingKey(t.Context(), derivePublicKey("next"), recoveryKey)
		requireError(t, err, client.ErrConflict, "name the approvers again")
		status := protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey("next"), twoApprovers, recoveryKey))
		if actual := host.GetTrustedChain().PolicySequence; actual != status.GetLinkSequence() {
			t.Errorf("the host remembers link %d, expected %d", actual, status.GetLinkSequence())
		}
	})
}

// observedSigner calls beforeSignature before each signature.
type observedSigner struct {
	crypto.Signer
	beforeSignature func()
}

func (s observedSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	s.beforeSignature()
	return s.Signer.Sign(random, digest, options)
}

// copyLedger returns a view of the records so far. An earlier view of s.fixture would show later rows.
func (s *virtualService) copyLedger() *ledger.View {
	copied := newService().fixture
	copied.CommitAction(&record.SetProtocolVersion{Version: s.fixture.GetView().ProtocolVersion})
	for index, view := copied.GetView().Size, s.fixture.GetView(); index < view.Size; index++ {
		copied.CommitCommand(state.NewCommand(time.Now(), protocoltest.Require(view.GetRecord(index)).Body))
	}
	return copied.GetView()
}

// The replicas report the link before the latest approvers, which is the last one that the host has seen.
func TestReplacementNeverOutranksApproversThatTheReplicasHide(t *testing.T) {
	oneApprover := client.ApprovalPolicy{Quorum: 1, Approvers: twoApprovers.Approvers}
	for name, c := range map[string]struct {
		earlierPolicy *client.ApprovalPolicy
		// isConcurrent enrolls the latest approvers while the recovery key signs the replacement.
		isConcurrent bool
	}{
		"link 0":                   {},
		"a link without approvers": {earlierPolicy: new(client.ApprovalPolicy)},
		"a lower quorum":           {earlierPolicy: &oneApprover},
		"a concurrent enrollment":  {earlierPolicy: &oneApprover, isConcurrent: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
				other, host := s.connectClient(t, "alice", s.endpoints...), s.connectClient(t, "alice", s.endpoints...)
				ctx, recoveryKey := t.Context(), ledgertest.GetRecoveryKey("alice")
				protocoltest.Require(host.EnrollCredentials(ctx, client.Enrollment{RecoveryKey: recoveryKey.Public(),
					SpendingKey: client.NewPrivateKey(protocoltest.NewKey("first").GetSigner())}))
				if c.earlierPolicy != nil {
					protocoltest.Require(host.EnrollApprovers(ctx, derivePublicKey("earlier"), *c.earlierPolicy, recoveryKey))
				}
				replaceKey := func(beforeSignature func()) error {
					time.Sleep(time.Hour) // A link's sequence depends on the time of its signature.
					return selectError(host.ReplaceSpendingKey(ctx, derivePublicKey("third"),
						observedSigner{recoveryKey, sync.OnceFunc(beforeSignature)}))
				}
				enrollApprovers := func() {
					protocoltest.Require(other.EnrollApprovers(ctx, derivePublicKey("second"), twoApprovers, recoveryKey))
				}
				var err error
				if c.isConcurrent {
					err = replaceKey(enrollApprovers)
				} else {
					earlierLedger := s.copyLedger()
					enrollApprovers()
					s.staleView.Store(earlierLedger)
					err = replaceKey(func() { s.staleView.Store(nil) })
				}
				requireError(t, err, client.ErrConflict, "a later link")
				requireQuorum := func(spendingKey string) {
					t.Helper()
					link := protocoltest.Require(s.fixture.GetView().GetEnrollment("alice")).Chain.GetHighestLink()
					if link.Policy == nil || link.Policy.Quorum != twoApprovers.Quorum ||
						!bytes.Equal(link.SpendingKey, ledgertest.EncodeKey(deriveSigner(spendingKey))) {
						t.Fatalf("the highest link is %+v, expected the %s key and a quorum of 2", link, spendingKey)
					}
				}
				requireQuorum("second")
				// The replicas hold a signed link that lets the third key sign under the earlier policy.
				requireError(t, replaceKey(func() {}), client.ErrConflict, "sign without these approvers")
				requireQuorum("second")
				protocoltest.Require(host.ReplaceSpendingKey(ctx, derivePublicKey("fourth"), recoveryKey))
				requireQuorum("fourth")
			})
		})
	}
}

// The ledger lacks the link with the approvers throughout, as after a last resort or under five lying replicas.
func TestReplacementFailsWhileOnlyTheOperatorsKnowTheApprovers(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		host, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
		protocoltest.Require(host.EnrollCredentials(t.Context(), client.Enrollment{RecoveryKey: recoveryKey.Public(),
			SpendingKey: client.NewPrivateKey(protocoltest.NewKey("first").GetSigner())}))
		lostLink := protocol.ChainLink{Sequence: new(protocol.ChainLink).ComputeNextEpochSequence(time.Now())}
		s.changeAttestation.Store(new(func(a *attestation) {
			if a.link.Sequence < lostLink.Sequence {
				a.link = lostLink
			}
		}))
		time.Sleep(time.Hour)
		_, err := host.ReplaceSpendingKey(t.Context(), derivePublicKey("third"), recoveryKey)
		requireError(t, err, client.ErrIncomplete, "0 operators have attested it")
		protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey("fourth"), twoApprovers, recoveryKey))
	})
}

func TestHostThatConfirmsAnEnrollmentRemembersItsApprovers(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		recoveryKey, spendingKey := ledgertest.GetRecoveryKey("alice"), protocoltest.NewKey("spending").GetSigner()
		status := protocoltest.Require(s.connectClient(t, "alice", s.endpoints...).EnrollApprovers(t.Context(),
			spendingKey.Public(), twoApprovers, recoveryKey))
		host := s.connectClient(t, "alice", s.endpoints...)
		protocoltest.Require(host.EnrollCredentials(t.Context(),
			client.Enrollment{SpendingKey: client.NewPrivateKey(spendingKey), RecoveryKey: recoveryKey.Public()}))
		if actual := host.GetTrustedChain().PolicySequence; actual != status.GetLinkSequence() {
			t.Errorf("the host remembers link %d, expected %d", actual, status.GetLinkSequence())
		}
	})
}

func TestApproversOfATenantWithAVaultWaitForItsRecoveryKey(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		s.issueTenantKey("alice", "vault")
		size := s.fixture.GetView().Size
		_, err := s.connectClient(t, "alice", s.endpoints...).EnrollApprovers(t.Context(), derivePublicKey("spending"),
			twoApprovers, ledgertest.GetRecoveryKey("alice"))
		if requireError(t, err, client.ErrConflict, "enroll without approvers first"); s.fixture.GetView().Size != size {
			t.Error("the refused call has added a record")
		}
	})
}

func TestAPIDerivesTheAddressesAndTheDescriptorOfTheSDK(t *testing.T) {
	s := startService(t)
	s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Secp256k1)
	s.issueTenantKey("alice", "solana")
	s.enrollAlice()
	key := protocoltest.Require(s.openClient(t, "alice", client.Config{}).GetExtendedKey(t.Context(), "v"))
	const request = `{"vault_id":"v","chain":"bitcoin-taproot","network":"signet","path":"m/0/7"}`
	s.requireResponse(t, "GetAddress", request,
		protocoltest.Require(key.DeriveAddress("m/0/7", client.BitcoinTaproot, client.Signet)))
	s.requireResponse(t, "GetAddress", request, protocoltest.Require(key.GetDescriptor(client.Signet)).ExtendedPublicKey)
	s.requireResponse(t, "GetAddress", strings.Replace(request, "7", "7h", 1), "hardened")
	s.requireResponse(t, "GetAddress", `{"vault_id":"solana","chain":"solana","path":"0"}`, "needs a secp256k1 key")
}

func TestFirstEnrollmentWithApproversCanAbandonALostChain(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		recoveryKey := ledgertest.GetRecoveryKey("alice")
		lost := &client.TrustedChain{Tenant: "alice", IsPending: true, WasActive: true,
			FirstSpendingKey: client.Hex(ledgertest.EncodeKey(deriveSigner("discarded"))),
			RecoveryKey:      client.Hex(ledgertest.EncodeKey(recoveryKey))}
		host := s.openClient(t, "alice",
			client.Config{Endpoints: s.endpoints, TrustedChain: lost, DialContext: s.dialAddress})
		_, err := host.EnrollApprovers(t.Context(), derivePublicKey("spending"), twoApprovers, recoveryKey)
		requireError(t, err, client.ErrConflict, "--abandon-lost-chain")
		_, err = host.EnrollApproversWithOptions(t.Context(), derivePublicKey("spending"), twoApprovers, recoveryKey,
			client.ApproverOptions{AbandonLostChain: true})
		requireSuccess(t, err)
		s.requireActiveKey(t, "spending")
	})
}
