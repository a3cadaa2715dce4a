package apiserver_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func (b fixtureBackend) CheckKey(_ context.Context, _ log.Owner, clientNonce []byte) (machine.CheckResult, error) {
	if checkKey := b.checkKey.Load(); checkKey != nil {
		return (*checkKey)(clientNonce), nil
	} else if b.isPoolUnreachable.Load() {
		return machine.CheckResult{}, nil
	}
	return machine.CheckResult{}, refusal.ErrNotLeader
}

// issueCheckedKey issues the key of alice's vault "v". proveShares returns a check in which all members respond.
func (s *virtualService) issueCheckedKey() (
	session *protocoltest.Session, proveShares func(clientNonce []byte) machine.CheckResult,
) {
	owner := log.Owner{Tenant: "alice", VaultID: "v"}
	session = s.issueKey(owner, "v", group.Ed25519)
	view := s.fixture.GetView()
	key := protocoltest.Require(view.GetKey(protocoltest.Require(view.FindVault(owner)).GetCurrentGeneration()))
	shares, curve := session.DeriveShares(key.Record), protocoltest.Require(group.Get(group.Ed25519))
	proveShares = func(clientNonce []byte) machine.CheckResult {
		result := machine.CheckResult{Proofs: make(map[protocol.Index]*message.PossessionProof)}
		challenge := message.PossessionChallenge{Nonce: message.DeriveCheckNonce(result.Salt[:], clientNonce),
			SessionID: key.Session.ID, PublicKey: key.Record.PublicKey}
		for offset, share := range shares {
			member := protocol.Index(offset + 1)
			result.Proved.Add(member)
			result.Proofs[member] = challenge.CreateProof(curve, member, share)
		}
		return result
	}
	s.checkKey.Store(&proveShares)
	return session, proveShares
}

func TestLeaderCannotInventAHoldersProof(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, proveShares := s.issueCheckedKey()
		var recorded machine.CheckResult
		s.checkKey.Store(new(func(nonce []byte) machine.CheckResult {
			recorded = proveShares(nonce)
			return recorded
		}))
		result := protocoltest.Require(s.connectClient(t, "alice", s.endpoints...).CheckKey(ctx, "v"))
		if count := int(result.GetProvedCount()); count != int(s.fixture.Genesis.CommitteeSize) {
			t.Fatalf("an honest check has %d proofs, expected the whole committee's", count)
		}
		for name, checkKey := range map[string]func([]byte) machine.CheckResult{
			"an earlier check": func([]byte) machine.CheckResult { return recorded },
			"another member's proof": func(nonce []byte) machine.CheckResult {
				result := proveShares(nonce)
				result.Proofs[2] = result.Proofs[1]
				return result
			},
			"an empty proof": func(nonce []byte) machine.CheckResult {
				result := proveShares(nonce)
				result.Proofs[1] = new(message.PossessionProof)
				return result
			},
		} {
			t.Log(name)
			s.checkKey.Store(&checkKey)
			_, err := s.connectClient(t, "alice", s.endpoints...).CheckKey(ctx, "v")
			requireError(t, err, client.ErrVerification, "no valid proof")
		}
	})
}

func TestLeaderCannotHideAnEjectionFromTheStatusOrAKeyCheck(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		session, _ := s.issueCheckedKey()
		earlier := s.cloneLedger()
		s.fixture.CommitBody(ledgertest.NewEquivocation(session, 1))
		c := s.connectClient(t, "alice", s.endpoints...)
		if status := protocoltest.Require(c.GetStatus(ctx)); status.GetVerdictCount() != 1 || hasConfirmationProblem(status) {
			t.Fatalf("an honest leader's status is %v, expected one confirmed verdict", status)
		}
		s.replicas[0].staleView.Store(earlier)
		c = s.connectClient(t, "alice", s.endpoints...)
		result := protocoltest.Require(c.CheckKey(ctx, "v"))
		if result.GetHolders()[0].GetResult() != keyforgev1.HolderResult_HOLDER_RESULT_EJECTED ||
			int(result.GetProvedCount()) != len(result.GetHolders())-1 {
			t.Errorf("the key check is %v, expected that holder 1 is ejected, and does not count", result)
		}
		_, err := c.GetStatus(ctx)
		requireError(t, err, client.ErrVerification, "omits the verdict")
	})
}

func TestStatusNamesFollowersThatDoNotConfirmIt(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		for _, follower := range s.replicas[1:] {
			follower.isIsolated.Store(true)
		}
		status := protocoltest.Require(s.connectClient(t, "alice", s.endpoints...).GetStatus(t.Context()))
		if !status.GetServing() || !hasConfirmationProblem(status) {
			t.Errorf("the status is %v, expected the leader's claim with a problem", status)
		}
	})
}

func hasConfirmationProblem(status *keyforgev1.GetStatusResponse) bool {
	return slices.ContainsFunc(status.GetProblems(), func(problem *keyforgev1.Problem) bool {
		return strings.Contains(problem.GetDescription(), "no second replica has confirmed")
	})
}
