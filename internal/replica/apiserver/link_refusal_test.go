package apiserver_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// replaceKeyAfter requests keyName as the spending key, and runs beforeSignature while the request is offline.
func (s *virtualService) replaceKeyAfter(t *testing.T, keyName string, beforeSignature func()) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return selectError(s.connectClient(t, "alice", s.endpoints...).ReplaceSpendingKey(ctx, derivePublicKey(keyName),
		&client.OfflineSigner{PublicKey: ledgertest.GetRecoveryKey("alice").Public(),
			RequestSignature: func(text string) (client.Hex, error) {
				beforeSignature()
				return signOffline(text)
			}}))
}

func TestReplacementSucceedsIfAnEqualLinkWithALowerSequencePrecedesIt(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		time.Sleep(time.Hour)
		concurrent := s.prepareLink(t, "next", nil)
		time.Sleep(time.Second)
		requireSuccess(t, s.replaceKeyAfter(t, "next", func() {
			if !s.submitLink(concurrent) {
				t.Error("the API refuses the concurrent link")
			}
		}))
		s.requireActiveKey(t, "next")
		if actual := s.getChain().Latest.Sequence; actual != concurrent.Sequence {
			t.Errorf("the highest link is %d, expected the concurrent one, %d", actual, concurrent.Sequence)
		}
	})
}

func TestReplacementReportsItsRefusalDuringAnOutageOfTheWitnesses(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		time.Sleep(time.Hour)
		err := s.replaceKeyAfter(t, "next", func() {
			if !s.submitLink(s.prepareLink(t, "other", nil)) {
				t.Error("the API refuses the concurrent link")
			}
			s.lacksWitnesses.Store(true)
		})
		requireError(t, err, client.ErrConflict, "a later link has made")
		if errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the error is %v, expected no timeout", err)
		}
		s.lacksWitnesses.Store(false)
		s.requireActiveKey(t, "other")
		requireSuccess(t, s.replaceKeyAfter(t, "last", func() {}))
	})
}

func TestReplacementDuringAnOutageSaysWhetherItsLinkIsCommitted(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.selectVersionNow(protocol.Version7)
			requireSuccess(t, s.enrollTwoApprovers(t))
			s.omitsBindings.Store(isRefused)
			err := s.replaceKeyAfter(t, "next", func() { s.lacksWitnesses.Store(true) })
			if !errors.Is(err, context.DeadlineExceeded) ||
				strings.Contains(err.Error(), "no two replicas have shown the link") != isRefused {
				t.Errorf("with isRefused %t, the error is %v", isRefused, err)
			}
			s.lacksWitnesses.Store(false)
			s.requireActiveKey(t, map[bool]string{false: "next", true: "spending"}[isRefused])
		})
	}
}

func TestRepeatedReplacementFailsIfTheLeaderHasOmittedItsBinding(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version6)
		requireSuccess(t, s.enrollTwoApprovers(t))
		s.selectVersionNow(protocol.Version7)
		host, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
		s.omitsBindings.Store(true)
		for range 2 {
			requireError(t, selectError(host.ReplaceSpendingKey(t.Context(), derivePublicKey("second"), recoveryKey)),
				client.ErrVerification, "has omitted the binding")
		}
		status := protocoltest.Require(host.GetSpendingKey(t.Context()))
		requireError(t, selectError(host.ConfirmLink(t.Context(), status)), client.ErrVerification, "has omitted the binding")
		s.omitsBindings.Store(false)
		status = protocoltest.Require(host.ReplaceSpendingKey(t.Context(), derivePublicKey("third"), recoveryKey))
		protocoltest.Require(host.ConfirmLink(t.Context(), status))
		s.commitLastResortNow() // The ledger has no binding to the new branch, and nobody has omitted one.
		protocoltest.Require(host.ConfirmLink(t.Context(), protocoltest.Require(host.GetSpendingKey(t.Context()))))
	})
}
