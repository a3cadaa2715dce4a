package apiserver_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/linkattestation"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// attestation is what one operator is about to sign for the replica at replicaIndex.
type attestation struct {
	replicaIndex int
	operator     string
	link         protocol.ChainLink
	nonceRoot    protocol.Digest
	poolDigest   protocol.Digest
}

// AttestLink has every operator attest the highest link of the ledger, even while staleView is set.
func (b fixtureBackend) AttestLink(
	_ context.Context, tenant string, nonce protocol.Digest,
) (linkattestation.Result, error) {
	if b.withholdsAttestations.Load() {
		return linkattestation.Result{}, refusal.New(refusal.Rejected, "no attestations")
	}
	view := b.fixture.GetView()
	chain := protocoltest.Require(view.GetEnrollment(tenant)).Chain
	nonceRoot, proofs := protocol.BuildApprovalTree([]protocol.Digest{nonce, {1}})
	result := linkattestation.Result{NonceProof: proofs[0], Operators: view.Registry.Operators,
		Signatures: make(map[signature.PublicKey]signature.Signature)}
	var pool []signature.PublicKey
	for _, operator := range view.Registry.Operators[len(view.Genesis.Operators):] {
		if !operator.IsRemoved() {
			pool = append(pool, operator.SigningKey)
		}
	}
	for _, operator := range view.Registry.Operators {
		a := attestation{b.index, operator.Name, chain.GetHighestLink(), nonceRoot,
			protocol.ComputePoolDigest(pool)}
		if change := b.changeAttestation.Load(); change != nil {
			(*change)(&a)
		}
		result.Signatures[operator.SigningKey] = protocoltest.NewKey(a.operator).Sign(
			a.link.ComputeAttestationDigest(chain.Root.ComputeDigest(view.Genesis.ClusterID), a.nonceRoot, a.poolDigest))
	}
	return result, nil
}

// invalidateAttestations applies change to the attestations of the operators with names.
func (s *service) invalidateAttestations(change func(*attestation), names ...string) {
	s.changeAttestation.Store(new(func(a *attestation) {
		if slices.Contains(names, a.operator) {
			change(a)
		}
	}))
}

func attestLinkZero(a *attestation) { a.link = protocol.ChainLink{} }

func (s *virtualService) enrollTwoApprovers(t *testing.T) error {
	return selectError(s.connectClient(t, "alice", s.endpoints...).EnrollApprovers(t.Context(),
		derivePublicKey("spending"), twoApprovers, ledgertest.GetRecoveryKey("alice")))
}

func requireUnattested(t *testing.T, err error, expectedNames ...string) {
	t.Helper()
	unattested, isUnattested := errors.AsType[*client.UnattestedLinkError](err)
	if !isUnattested || !errors.Is(err, client.ErrIncomplete) ||
		!slices.Equal(unattested.Operators, slices.Sorted(slices.Values(expectedNames))) {
		t.Fatalf("the error is %v, expected that operators %v have not attested the link", err, expectedNames)
	}
}

func TestEnrollmentIsIncompleteUntilAllButOneOperatorAttestItsLink(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		admit := &record.Admit{Admission: ledgertest.NewAdmission(s.fixture.Genesis, "late", "late")}
		s.fixture.CommitBody(admit.ProveTicket(s.fixture.Genesis.ClusterID, s.fixture.VRFKey))
		names := []string{s.fixture.Genesis.Operators[0].Name, "late"}
		for _, change := range []func(*attestation){attestLinkZero,
			func(a *attestation) { a.link.Policy = nil },
			func(a *attestation) { a.link.Sequence++ },
			func(a *attestation) { a.nonceRoot = protocol.Digest{} },
			func(a *attestation) { a.poolDigest = protocol.ComputePoolDigest(nil) },
			func(a *attestation) { a.operator = s.fixture.Genesis.Referees[0].Name },
		} {
			s.invalidateAttestations(change, names...)
			requireUnattested(t, s.enrollTwoApprovers(t), names...)
		}
		size := s.fixture.GetView().Size
		s.invalidateAttestations(attestLinkZero, "late")
		if requireSuccess(t, s.enrollTwoApprovers(t)); s.fixture.GetView().Size != size {
			t.Error("the repeated enrollment has added a record")
		}
	})
}

// A program that follows the documentation of c5569bf2 expects no error while operators are offline.
func TestReplacementWithoutApproversNeedsOnlyAThresholdOfAttestations(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		for _, name := range []string{"late-1", "late-2"} {
			admit := &record.Admit{Admission: ledgertest.NewAdmission(s.fixture.Genesis, name, name)}
			s.fixture.CommitBody(admit.ProveTicket(s.fixture.Genesis.ClusterID, s.fixture.VRFKey))
		}
		var names []string
		for _, operator := range s.fixture.GetView().Registry.Operators {
			names = append(names, operator.Name)
		}
		host, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
		protocoltest.Require(host.EnrollCredentials(t.Context(), client.Enrollment{RecoveryKey: recoveryKey.Public(),
			SpendingKey: client.NewPrivateKey(protocoltest.NewKey("first").GetSigner())}))
		threshold := int(s.fixture.Genesis.Threshold)
		s.invalidateAttestations(attestLinkZero, names[threshold-1:]...)
		_, err := host.ReplaceSpendingKey(t.Context(), derivePublicKey("second"), recoveryKey)
		requireUnattested(t, err, names[threshold-1:]...)

		s.invalidateAttestations(attestLinkZero, names[threshold:]...)
		status, err := host.ReplaceSpendingKey(t.Context(), derivePublicKey("second"), recoveryKey)
		requireSuccess(t, err)
		requireSuccess(t, selectError(host.ConfirmLink(t.Context(), status)))
		requireUnattested(t, selectError(host.AttestLink(t.Context(), status)), names[threshold:]...)
		requireUnattested(t, s.enrollTwoApprovers(t), names[threshold:]...)
		_, err = host.ReplaceSpendingKey(t.Context(), derivePublicKey("third"), recoveryKey)
		requireUnattested(t, err, names[threshold:]...)
	})
}

func TestReplacementWithoutAttestationsFailsInAClusterOfAnEarlierRelease(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		if version := s.fixture.Genesis.ProtocolVersion; version >= protocol.Version6 {
			t.Fatalf("the genesis has protocol version %d, expected less than 6", version)
		}
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
		host, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
		protocoltest.Require(host.EnrollCredentials(t.Context(), client.Enrollment{RecoveryKey: recoveryKey.Public(),
			SpendingKey: client.NewPrivateKey(deriveSigner("first"))}))
		s.withholdsAttestations.Store(true)
		_, err := host.ReplaceSpendingKey(t.Context(), derivePublicKey("second"), recoveryKey)
		requireError(t, err, client.ErrIncomplete, "no attestations were returned")
		s.withholdsAttestations.Store(false)
		protocoltest.Require(host.ReplaceSpendingKey(t.Context(), derivePublicKey("second"), recoveryKey))
	})
}

func TestOneReplicaThatReturnsAttestationsCompletesAnEnrollment(t *testing.T) {
	for honestIndex := range protocol.RefereeCount {
		runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
			s.changeAttestation.Store(new(func(a *attestation) {
				if a.replicaIndex != honestIndex {
					attestLinkZero(a)
				}
			}))
			requireSuccess(t, s.enrollTwoApprovers(t))
		})
	}
}

func TestRetiredAndEjectedOperatorsNeedNotAttestALink(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		session := s.fixture.OpenSession("vault", group.Ed25519)
		var names []string
		for _, member := range session.Members[:3] {
			names = append(names, s.fixture.Genesis.Operators[member.Operator].Name)
		}
		s.invalidateAttestations(attestLinkZero, names...)
		requireUnattested(t, s.enrollTwoApprovers(t), names...)
		s.fixture.CommitBody(ledgertest.NewEquivocation(session, 1))
		requireUnattested(t, s.enrollTwoApprovers(t), names[1:]...)
		s.fixture.CommitAction(&record.Retire{Operator: names[1], Immediate: true})
		requireSuccess(t, s.enrollTwoApprovers(t))
	})
}

func TestRetiringOperatorsMustAttestALink(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		names := []string{s.fixture.Genesis.Operators[0].Name, s.fixture.Genesis.Operators[1].Name, "late"}
		admit := &record.Admit{Admission: ledgertest.NewAdmission(s.fixture.Genesis, "late", "late")}
		s.fixture.CommitBody(admit.ProveTicket(s.fixture.Genesis.ClusterID, s.fixture.VRFKey))
		s.invalidateAttestations(attestLinkZero, names...)
		s.fixture.CommitAction(&record.RetireOperators{Operators: names})
		requireUnattested(t, s.enrollTwoApprovers(t), names...)
		// The record that proves this retirement also names the two others.
		s.fixture.CommitBody(&record.CompleteRetirement{Operator: 0})
		requireUnattested(t, s.enrollTwoApprovers(t), names[1:]...)
		s.fixture.CommitBody(&record.CompleteRetirement{Operator: 1})
		requireSuccess(t, s.enrollTwoApprovers(t))
	})
}

// A caller that follows the documentation of c5569bf2 signs such a link.
func TestAPIRefusesALinkThatDropsTheApproversWithoutAPolicyEpoch(t *testing.T) {
	runWithEachApproverVersion(t, func(t *testing.T, s *virtualService) {
		requireSuccess(t, s.enrollTwoApprovers(t))
		time.Sleep(time.Second)
		link := ledgertest.NewLink(s.fixture.GetView(), "alice", deriveSigner("next")).Chain.Latest
		s.requireEffect(t, keyforgev1.KeyforgeServiceReplaceSpendingKeyProcedure,
			protojson.Format(&keyforgev1.ReplaceSpendingKeyRequest{Sequence: link.Sequence, SpendingKey: link.SpendingKey,
				Signature: link.Signature}), 400, 0)
	})
}
