package apiserver_test

import (
	"context"
	"crypto"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// SubmitTenantRecord applies body to the ledger.
func (r *virtualReplica) SubmitTenantRecord(
	ctx context.Context, _ signature.PublicKey, body record.Body,
) (uint64, error) {
	request, isRequest := body.(*record.RequestClosing)
	if _, isCancellation := body.(*record.CancelEnrollment); isCancellation || isRequest && request.IsReopening {
		if leader, _ := r.GetLeader(); leader != r.index {
			r.reopeningCount.Add(1)
			return 0, refusal.ErrNotLeader
		}
		if omit := r.cluster.omitReopening.Load(); omit != nil {
			return 0, (*omit)(ctx)
		}
	}
	if link, isLink := body.(*record.ExtendChain); isLink && r.cluster.omitsBindings.Load() {
		link.Binding = nil
	}
	if delay := time.Duration(r.cluster.tenantRecordDelay.Load()); delay > 0 {
		apiserver.RunBlocking(ctx, func() { time.Sleep(delay) })
	}
	if _, isEnroll := body.(*record.Enroll); isEnroll {
		time.Sleep(time.Duration(r.cluster.enrollmentCommitDelay.Load()))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hook := r.cluster.beforeTenantRecord.Load(); hook != nil {
		(*hook)()
	}
	result := r.fixture.SubmitCommand(state.NewCommand(time.Now(), body))
	return result.Index, machine.ConvertRejection(result.Rejection)
}

// requireEffect sends request without the SDK, and checks the status code and the number of new records.
func (s *virtualService) requireEffect(t *testing.T, procedure, request string, statusCode int, recordCount uint64) {
	t.Helper()
	size := s.fixture.GetView().Size
	actualCode, body := s.postJSON(s.newHTTPClient("alice", true), procedure, request)
	if added := s.fixture.GetView().Size - size; actualCode != statusCode || added != recordCount {
		t.Errorf("the response is %d %s after %d new records, expected %d and %d", actualCode, body, added, statusCode,
			recordCount)
	}
}

// commitDelayedEnrollment enrolls the key with keyName for alice, who has a vault.
func (s *service) commitDelayedEnrollment(keyName string) record.EnrollmentID {
	enroll := ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"), deriveSigner(keyName), nil)
	enroll.IsDelayed = true
	s.fixture.CommitBody(enroll)
	return enroll.ID
}

func (s *service) endEnrollmentDelay(id record.EnrollmentID) {
	for _, delayStart := range []record.Timestamp{0, 1} {
		advance := &record.AdvanceEnrollment{ID: id, DelayStart: delayStart}
		for signer, referee := range s.fixture.Genesis.Referees[:record.ClockQuorum] {
			digest := id.ComputeClockDigest(s.fixture.Genesis.ClusterID, delayStart, 1)
			advance.Readings = append(advance.Readings, record.ClockReading{Time: 1,
				Approval: protocol.Approval{Signer: uint8(signer), Signature: protocoltest.NewKey(referee.Name).Sign(digest)}})
		}
		s.fixture.CommitBody(advance)
	}
}

func deriveSigner(keyName string) crypto.Signer { return protocoltest.NewKey(keyName).GetSigner() }

func TestCancellationWithoutARecoveryKeyFailsAfterTheDelay(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version3, protocol.LatestVersion} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
			measureCreate(t, s.connectClient(t, "alice", s.endpoints[0]), "vault")
			s.endEnrollmentDelay(s.commitDelayedEnrollment("thief"))
			if version != protocol.Version3 {
				s.fixture.CommitAction(&record.SetProtocolVersion{Version: version})
			}
			alice := s.connectClient(t, "alice", s.endpoints[0])
			requireError(t, selectError(alice.CancelEnrollment(t.Context(), nil)), client.ErrConflict, "nothing was canceled")

			s.commitDelayedEnrollment("next")
			expectedSize := s.fixture.GetView().Size + 1
			for range 2 {
				status, err := alice.CancelEnrollment(t.Context(), nil)
				if size := s.fixture.GetView().Size; err != nil || status.GetPendingKey() != "" || size != expectedSize {
					t.Errorf("the result is %v and %v at ledger size %d, expected no pending key at size %d", status, err, size,
						expectedSize)
				}
			}
		})
	}
}

func TestRepeatedCancelEnrollmentSucceedsOnlyWhileItIsInEffect(t *testing.T) {
	const procedure = keyforgev1.KeyforgeServiceCancelEnrollmentProcedure
	for _, version := range []protocol.Version{protocol.Version3, protocol.LatestVersion} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.fixture.CommitAction(&record.SetProtocolVersion{Version: version})
			measureCreate(t, s.connectClient(t, "alice", s.endpoints[0]), "vault")
			formatRequest := func(id record.EnrollmentID, keyName string) string {
				signed := ledgertest.SignDigest(deriveSigner(keyName), id.ComputeCancellationDigest(s.fixture.Genesis.ClusterID))
				return protojson.Format(&keyforgev1.CancelEnrollmentRequest{Sequence: id.Sequence,
					Signature: &keyforgev1.SpendingSignature{Key: signed.Key, Value: signed.Value}})
			}
			first := s.commitDelayedEnrollment("first")
			s.requireEffect(t, procedure, formatRequest(first, "alice"), 200, 1)
			s.requireEffect(t, procedure, formatRequest(first, "alice"), 200, 0)
			s.requireEffect(t, procedure, formatRequest(first, "bob"), 400, 0)
			second := s.commitDelayedEnrollment("second")
			s.requireEffect(t, procedure, formatRequest(first, "alice"), 400, 0)
			s.endEnrollmentDelay(second)
			s.requireEffect(t, procedure, formatRequest(second, "alice"), 400, 0)
		})
	}
}

func TestRepeatedCloseKeySucceedsOnlyWhileItIsInEffect(t *testing.T) {
	const procedure = keyforgev1.KeyforgeServiceCloseKeyProcedure
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		key := protocoltest.Require(s.connectClient(t, "alice", s.endpoints[0]).CreateKey(t.Context(), "vault",
			client.CreateOptions{}))
		submitTwice := func(isReopening bool) (request string) {
			body := ledgertest.NewClosingRequest(s.fixture.GetView(), key.PublicKey, "alice", isReopening,
				time.Now().Add(time.Minute))
			request = protojson.Format(&keyforgev1.CloseKeyRequest{VaultId: "vault", Sequence: body.Sequence,
				Reopen: isReopening, ExpiryMs: uint64(body.Expiry), Signature: body.Signature[:]})
			s.requireEffect(t, procedure, request, 200, 1)
			s.requireEffect(t, procedure, request, 200, 0)
			return request
		}
		closing := submitTwice(false)
		reopening := submitTwice(true)
		s.requireEffect(t, procedure, closing, 400, 0)
		closing = submitTwice(false)
		s.requireEffect(t, procedure, reopening, 400, 0)
		s.fixture.CommitAction(ledgertest.NewRecovery(s.fixture.GetView(), 5, false))
		s.requireEffect(t, procedure, closing, 400, 0)
	})
}
