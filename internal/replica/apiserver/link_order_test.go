package apiserver_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// selectVersionNow advances the virtual time to that of the fixture's records first.
func (s *virtualService) selectVersionNow(version protocol.Version) {
	time.Sleep(time.Until(ledgertest.Now))
	s.commitActionNow(&record.SetProtocolVersion{Version: version})
}

func (s *virtualService) commitLastResortNow() {
	s.commitActionNow(ledgertest.NewRecovery(s.fixture.GetView(), 1, true))
}

func (s *virtualService) commitActionNow(action record.Action) {
	signed := &record.SignedAction{Action: action, Expiry: record.NewTimestamp(time.Now())}
	signed.Approvals = ledgertest.SignAsQuorum(s.fixture.Genesis, signed.ComputeDigest(s.fixture.Genesis.ClusterID))
	s.fixture.CommitCommand(state.NewCommand(time.Now(), signed))
}

func (s *virtualService) getChain() *protocol.CredentialChain {
	return protocoltest.Require(s.fixture.GetView().GetEnrollment("alice")).Chain
}

// signLink also binds the result to the ledger's highest link, if the ledger accepts that.
func (s *virtualService) signLink(link protocol.ChainLink) *protocol.ChainLink {
	view, chain, recoveryKey := s.fixture.GetView(), s.getChain(), ledgertest.GetRecoveryKey("alice")
	rootDigest := chain.Root.ComputeDigest(view.Genesis.ClusterID)
	link.Signature = ledgertest.SignDigest(recoveryKey, link.ComputeDigest(rootDigest)).Value
	if s.bindings == nil {
		s.bindings = make(map[*protocol.ChainLink]*protocol.SpendingSignature)
	}
	if view.Rules.BindsLinksToPredecessor {
		s.bindings[&link] = ledgertest.SignDigest(recoveryKey,
			link.ComputeBindingDigest(rootDigest, new(chain.GetHighestLink()), view.GetLatestLoss().GetBranchID()))
	}
	return &link
}

// removeBinding returns a copy of link that has no binding.
func removeBinding(link *protocol.ChainLink) *protocol.ChainLink { return new(*link) }

// prepareLink returns the link that a new host has the offline machine sign, and does not submit. A nil policy keeps
// the approvers.
func (s *virtualService) prepareLink(t *testing.T, keyName string, policy *client.ApprovalPolicy) *protocol.ChainLink {
	t.Helper()
	link, _ := s.prepareLinkRequest(t, keyName, policy)
	return link
}

func signOffline(requestText string) (client.Hex, error) {
	return protocoltest.Require(client.ParseRecoveryRequest(requestText)).SignRequest(ledgertest.GetRecoveryKey("alice"))
}

// prepareLinkRequest is prepareLink that also returns the request for the offline machine.
func (s *virtualService) prepareLinkRequest(
	t *testing.T, keyName string, policy *client.ApprovalPolicy,
) (_ *protocol.ChainLink, requestText string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	host, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
	defer host.Close()
	offline := &client.OfflineSigner{PublicKey: recoveryKey.Public(),
		RequestSignature: func(text string) (client.Hex, error) {
			cancel()
			requestText = text
			return signOffline(text)
		}}
	var err error
	if policy == nil {
		_, err = host.ReplaceSpendingKey(ctx, derivePublicKey(keyName), offline)
	} else {
		_, err = host.EnrollApprovers(ctx, derivePublicKey(keyName), *policy, offline)
	}
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the error is %v, expected that the call was canceled after the signature", err)
	}
	var link protocol.ChainLink
	requireSuccess(t, wire.Decode(host.GetTrustedChain().SignedLinks[0], &link))
	return s.signLink(link), requestText
}

// prepareLinkOfRelease050 states a policy as release 0.5.0 does, whose epoch is the current time.
func (s *virtualService) prepareLinkOfRelease050(keyName string, policy *protocol.ApprovalPolicy) *protocol.ChainLink {
	return removeBinding(s.signLink(protocol.ChainLink{Sequence: uint64(time.Now().Unix()) << 32, Policy: policy,
		SpendingKey: ledgertest.EncodeKey(deriveSigner(keyName))}))
}

// submitLink reports whether the API has recorded link.
func (s *virtualService) submitLink(link *protocol.ChainLink) bool {
	httpClient, size := s.newHTTPClient("alice", true), s.fixture.GetView().Size
	defer httpClient.CloseIdleConnections()
	binding := cmp.Or(s.bindings[link], new(protocol.SpendingSignature))
	code, _ := s.postJSON(httpClient, keyforgev1.KeyforgeServiceReplaceSpendingKeyProcedure,
		protojson.Format(&keyforgev1.ReplaceSpendingKeyRequest{Sequence: link.Sequence, SpendingKey: link.SpendingKey,
			Signature: link.Signature, BindingSignature: binding.Value,
			ApprovalPolicy: apilink.EncodeApprovalPolicy(link.Policy)}))
	return code == http.StatusOK && s.fixture.GetView().Size > size
}

// newLinkCommand marks link as returned, unless it has a binding.
func (s *virtualService) newLinkCommand(link *protocol.ChainLink) *state.Command {
	return state.NewCommand(time.Now(), &record.ExtendChain{Binding: s.bindings[link], IsReturned: s.bindings[link] == nil,
		Chain: protocol.CredentialChain{Root: s.getChain().Root, Latest: link}})
}

// isAcceptedByHolder reports whether a holder that stores the ledger's highest link signs under link.
func (s *virtualService) isAcceptedByHolder(link *protocol.ChainLink) bool {
	chain := s.getChain()
	holder := signing.Policy{Authority: s.fixture.GetView().GetAuthority(),
		ReadLink:  func(protocol.Digest) (protocol.ChainLink, error) { return chain.GetHighestLink(), nil },
		StoreLink: func(protocol.Digest, *protocol.ChainLink) error { return nil }}
	return holder.RememberChain(&protocol.CredentialChain{Root: chain.Root, Latest: link}) == nil
}

func (s *virtualService) requireActiveKey(t *testing.T, keyName string) {
	t.Helper()
	if actual := s.getChain().GetHighestLink().SpendingKey; !bytes.Equal(actual,
		ledgertest.EncodeKey(deriveSigner(keyName))) {
		t.Fatalf("the spending key is %x, expected the one named %q", actual, keyName)
	}
}

var threeApprovers = client.ApprovalPolicy{Quorum: 2,
	Approvers: append([]crypto.PublicKey{derivePublicKey("third approver")}, twoApprovers.Approvers...)}

func TestEarlierPolicyChangeDoesNotRestoreAReplacedKey(t *testing.T) {
	for name, c := range map[string]struct {
		isSignedByRelease050, isUpgradedAfterSignature bool
		version                                        protocol.Version
		// replacementPolicy is nil if the replacement keeps the approvers.
		replacementPolicy *client.ApprovalPolicy
	}{
		"version 6":                {version: protocol.Version6},
		"version 7":                {version: protocol.Version7},
		"version 7, new approvers": {version: protocol.Version7, replacementPolicy: &twoApprovers},
		"release 0.5.0":            {version: protocol.Version6, isSignedByRelease050: true},
		"release 0.5.0, upgrade":   {version: protocol.Version6, isSignedByRelease050: true, isUpgradedAfterSignature: true},
		"release 0.5.0, upgrade, new approvers": {version: protocol.Version6, isSignedByRelease050: true,
			isUpgradedAfterSignature: true, replacementPolicy: &twoApprovers},
	} {
		t.Run(name, func(t *testing.T) {
			runVirtualService(t, func(t *testing.T, s *virtualService) {
				s.selectVersionNow(c.version)
				requireSuccess(t, s.enrollTwoApprovers(t))
				time.Sleep(time.Hour)
				earlier := s.prepareLink(t, "spending", &threeApprovers)
				if c.isSignedByRelease050 {
					earlier = s.prepareLinkOfRelease050("spending", earlier.Policy)
				}
				if !s.isAcceptedByHolder(earlier) {
					t.Fatal("the earlier link is invalid before the replacement")
				}
				if c.isUpgradedAfterSignature {
					s.selectVersionNow(protocol.Version7)
				}
				replacement := s.prepareLink(t, "next", c.replacementPolicy)
				time.Sleep(time.Second)
				if !s.submitLink(replacement) {
					t.Fatal("the replacement is refused")
				}
				if s.submitLink(earlier) || s.isAcceptedByHolder(earlier) ||
					s.fixture.GetView().CheckCommand(s.newLinkCommand(earlier)) == nil {
					t.Fatal("the API, a holder or the leader accepts the earlier link")
				}
				if s.fixture.GetView().Rules.OrdersLinksByTime {
					s.fixture.SubmitCommand(s.newLinkCommand(earlier)) // A faulty leader omits its check.
				}
				s.requireActiveKey(t, "next")
				repeated := s.prepareLink(t, "next", &threeApprovers)
				if !s.isAcceptedByHolder(repeated) || !s.submitLink(repeated) {
					t.Fatal("a holder or the API refuses the change that was signed after the replacement")
				}
			})
		})
	}
}

// The replacement is requested first, and takes effect after the request for the change of approvers.
func TestPolicyChangeDoesNotUndoAReplacementThatAwaitedItsSignature(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version6, protocol.Version7} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.selectVersionNow(version)
			requireSuccess(t, s.enrollTwoApprovers(t))
			replacement := s.prepareLink(t, "next", nil)
			time.Sleep(time.Hour)
			change := s.prepareLink(t, "spending", &threeApprovers)
			time.Sleep(time.Hour)
			if !s.submitLink(replacement) || s.submitLink(change) {
				t.Fatalf("version %d refuses the replacement, or accepts the change after it", version)
			}
			if version == protocol.Version7 && s.isAcceptedByHolder(change) {
				t.Fatal("a holder accepts the change after the replacement")
			}
			s.requireActiveKey(t, "next")
		})
	}
}

func TestSecondOfTwoConcurrentPolicyChangesNamesTheFirst(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		first := s.prepareLink(t, "next", &twoApprovers)
		_, err := s.connectClient(t, "alice", s.endpoints...).EnrollApprovers(t.Context(), derivePublicKey("spending"),
			threeApprovers, observedSigner{ledgertest.GetRecoveryKey("alice"), func() { s.submitLink(first) }})
		requireError(t, err, client.ErrConflict, "a later link has made")
		s.requireActiveKey(t, "next")
	})
}

func TestPolicyChangeOutranksTheLinksThatALastResortHasLost(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		time.Sleep(time.Hour)
		lostLinks := []*protocol.ChainLink{s.prepareLink(t, "lost", nil), s.prepareLink(t, "lost", &threeApprovers)}
		time.Sleep(time.Minute)
		s.commitLastResortNow()
		change := s.prepareLink(t, "next", &twoApprovers)
		for _, lost := range lostLinks {
			if err := change.CheckTimeOrder(lost); err != nil || change.Sequence <= lost.Sequence {
				t.Errorf("link %d does not outrank the lost link %d (%v)", change.Sequence, lost.Sequence, err)
			}
		}
	})
}

func TestWithheldLinkDoesNotPreemptOneThatALastResortHasLost(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		withheld, lost := s.prepareLink(t, "spending", &threeApprovers), s.prepareLink(t, "next", &twoApprovers)
		if withheld.Sequence != lost.Sequence {
			t.Fatalf("the sequences are %d and %d, expected a tie", withheld.Sequence, lost.Sequence)
		}
		time.Sleep(time.Minute)
		s.commitLastResortNow()
		if s.submitLink(withheld) || s.submitLink(removeBinding(withheld)) {
			t.Fatal("the API accepts a link that is dated before the last resort")
		}
		s.fixture.CommitCommand(s.newLinkCommand(removeBinding(lost)))
		s.requireActiveKey(t, "next")
		if !s.submitLink(s.prepareLink(t, "later", nil)) {
			t.Fatal("the API refuses a replacement that was signed after the last resort")
		}
	})
}

// Replicas that report the other link of a tie make a replacement copy its policy.
func TestHolderRefusesACopyOfATiedLinksPolicy(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		withheld := s.prepareLink(t, "spending", &threeApprovers)
		if !s.submitLink(s.prepareLink(t, "next", &twoApprovers)) || s.getChain().Latest.Sequence != withheld.Sequence {
			t.Fatalf("the highest link is %d, expected a tie with %d", s.getChain().Latest.Sequence, withheld.Sequence)
		}
		replacement := s.prepareLink(t, "later", nil)
		copied := *replacement
		copied.Policy = withheld.Policy
		if s.isAcceptedByHolder(s.signLink(copied)) {
			t.Error("a holder accepts other approvers within one policy epoch")
		}
		if !s.isAcceptedByHolder(replacement) || !s.isAcceptedByHolder(s.prepareLink(t, "later", &threeApprovers)) {
			t.Error("a holder refuses a copy of its own policy, or a stated policy")
		}
	})
}

func TestLinkRecordOfAFastClockBlocksNoReplacement(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		for _, policy := range []*client.ApprovalPolicy{nil, &twoApprovers} {
			command := s.newLinkCommand(s.prepareLink(t, "leaked", nil))
			command.Time = record.NewTimestamp(time.Now().AddDate(1, 0, 0))
			s.fixture.CommitCommand(command)
			if !s.submitLink(s.prepareLink(t, "next", policy)) {
				t.Fatal("the replacement is refused")
			}
		}
	})
}

func TestAbortedFirstEnrollmentWithApproversChangesNothing(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		host, size, errAborted := s.connectClient(t, "alice", s.endpoints...), s.fixture.GetView().Size, errors.New("aborted")
		_, err := host.EnrollApprovers(t.Context(), derivePublicKey("spending"), twoApprovers,
			&client.OfflineSigner{PublicKey: derivePublicKey("wrong recovery key"),
				RequestSignature: func(string) (client.Hex, error) { return nil, errAborted }})
		if !errors.Is(err, errAborted) || s.fixture.GetView().Size != size || host.GetTrustedChain() != nil {
			t.Fatalf("the error is %v after %d records, expected an abort and none", err, s.fixture.GetView().Size-size)
		}
		// The ledger refuses a certificate's key only in the second step.
		_, err = host.EnrollApprovers(t.Context(), derivePublicKey("alice"), twoApprovers, ledgertest.GetRecoveryKey("alice"))
		requireError(t, err, client.ErrConflict, "has permanently enrolled recovery key")
		requireSuccess(t, s.enrollTwoApprovers(t))
		s.requireActiveKey(t, "spending")
	})
}

func TestWaitingEnrollmentKeepsTheLinksThatAnotherCommandHasSaved(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		settings := client.Config{Endpoints: s.endpoints, DialContext: s.dialAddress, CheckpointFile: t.TempDir() + "/state"}
		waiting, recoveryKey := s.openClient(t, "alice", settings), ledgertest.GetRecoveryKey("alice")
		protocoltest.Require(waiting.EnrollApprovers(t.Context(), derivePublicKey("first"), threeApprovers, recoveryKey))
		changePolicy := sync.OnceFunc(func() {
			protocoltest.Require(s.openClient(t, "alice", settings).EnrollApprovers(t.Context(), derivePublicKey("second"),
				twoApprovers, recoveryKey))
		})
		_, err := waiting.ReplaceSpendingKey(t.Context(), derivePublicKey("third"), observedSigner{recoveryKey, changePolicy})
		requireError(t, err, client.ErrConflict, "a later link")
		saved, expected := s.openClient(t, "alice", settings).GetTrustedChain(), s.getChain().Latest.Sequence
		if saved.PolicySequence != expected || len(saved.SignedLinks) != 3 {
			t.Errorf("the state has policy sequence %d and %d links, expected %d and 3", saved.PolicySequence,
				len(saved.SignedLinks), expected)
		}
	})
}
