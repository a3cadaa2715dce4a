package apiserver_test

import (
	"crypto"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func derivePublicKey(name string) crypto.PublicKey {
	return protocoltest.NewKey(name).GetSigner().Public()
}

var twoApprovers = client.ApprovalPolicy{Quorum: 2,
	Approvers: []crypto.PublicKey{derivePublicKey("first approver"), derivePublicKey("second approver")}}

func TestOfflineMachineIsShownThePolicyOfEachLink(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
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
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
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
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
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

// The replicas report the link before the approvers, until the recovery key signs.
func TestKnownIssueHostThatNeverSawTheApproversCopiesAnEarlierPolicy(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		// An earlier view of s.fixture would show later rows, so earlierLedger is a copy.
		earlierLedger, recoveryKey := newService().fixture, ledgertest.GetRecoveryKey("alice")
		earlierLedger.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
		c, host := s.connectClient(t, "alice", s.endpoints...), s.connectClient(t, "alice", s.endpoints...)
		for _, enrolled := range []*client.Client{c, host} {
			protocoltest.Require(enrolled.EnrollCredentials(t.Context(), client.Enrollment{RecoveryKey: recoveryKey.Public(),
				SpendingKey: client.NewPrivateKey(protocoltest.NewKey("first").GetSigner())}))
		}
		for index, view := earlierLedger.GetView().Size, s.fixture.GetView(); index < view.Size; index++ {
			earlierLedger.CommitCommand(state.NewCommand(time.Now(), protocoltest.Require(view.GetRecord(index)).Body))
		}
		protocoltest.Require(c.EnrollApprovers(t.Context(), derivePublicKey("second"), twoApprovers, recoveryKey))
		time.Sleep(time.Second) // A link's sequence is the time of its signature.
		s.staleView.Store(earlierLedger.GetView())
		_, err := host.ReplaceSpendingKey(t.Context(), derivePublicKey("third"),
			observedSigner{recoveryKey, func() { s.staleView.Store(nil) }})
		if !errors.Is(err, client.ErrConflict) {
			requireSuccess(t, err)
		}
		link := protocoltest.Require(s.fixture.GetView().GetEnrollment("alice")).Chain.GetHighestLink()
		knownissue.Bug{Name: "replacement-copies-an-earlier-policy"}.ExpectFailure(t, func() error {
			if link.Policy == nil {
				return fmt.Errorf("link %d has no approvers, expected a quorum of %d", link.Sequence, twoApprovers.Quorum)
			}
			return nil
		})
	})
}

func TestHostThatConfirmsAnEnrollmentRemembersItsApprovers(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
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
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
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
	key := protocoltest.Require(s.openClient(t, "alice", client.Config{}).GetExtendedKey(t.Context(), "v"))
	const request = `{"vault_id":"v","chain":"bitcoin-taproot","network":"signet","path":"m/0/7"}`
	s.requireResponse(t, "GetAddress", request,
		protocoltest.Require(key.DeriveAddress("m/0/7", client.BitcoinTaproot, client.Signet)))
	s.requireResponse(t, "GetAddress", request, protocoltest.Require(key.GetDescriptor(client.Signet)).ExtendedPublicKey)
	s.requireResponse(t, "GetAddress", strings.Replace(request, "7", "7h", 1), "hardened")
	s.requireResponse(t, "GetAddress", `{"vault_id":"solana","chain":"solana","path":"0"}`, "needs a secp256k1 key")
}
