package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// certificationTimeout exceeds the replica's own timeout, whose refusal names the cause.
const certificationTimeout = 3 * time.Second

// outputClass says which entries must be certified before a procedure responds.
type outputClass uint8

const (
	// wholeLedgerOutput waits for the ledger as it is after the handler. It applies to a procedure without a class.
	wholeLedgerOutput outputClass = iota
	// recordOutput is for a handler that waits for the records that it shows, or shows only what their authors have
	// signed. Its refusals wait like wholeLedgerOutput.
	recordOutput
	// localOutput describes or changes one replica's own state, and must not depend on a quorum.
	localOutput
)

var outputClasses = map[string]outputClass{
	keyforgev1.KeyforgeServiceAcceptLossProcedure:         wholeLedgerOutput,
	keyforgev1.KeyforgeServiceAttestLinkProcedure:         wholeLedgerOutput,
	keyforgev1.KeyforgeServiceAuthorizeExportProcedure:    wholeLedgerOutput,
	keyforgev1.KeyforgeServiceBackUpRefereeProcedure:      wholeLedgerOutput,
	keyforgev1.KeyforgeServiceCancelEnrollmentProcedure:   wholeLedgerOutput,
	keyforgev1.KeyforgeServiceCloseKeyProcedure:           wholeLedgerOutput,
	keyforgev1.KeyforgeServiceEnrollSpendingKeyProcedure:  wholeLedgerOutput,
	keyforgev1.KeyforgeServiceGetSessionProcedure:         wholeLedgerOutput,
	keyforgev1.KeyforgeServiceGetSpendingKeyProcedure:     wholeLedgerOutput,
	keyforgev1.KeyforgeServiceListAuditEventsProcedure:    wholeLedgerOutput,
	keyforgev1.KeyforgeServiceListEventsProcedure:         wholeLedgerOutput,
	keyforgev1.KeyforgeServiceReplaceSpendingKeyProcedure: wholeLedgerOutput,
	keyforgev1.KeyforgeServiceSubmitAdminActionProcedure:  wholeLedgerOutput,

	keyforgev1.KeyforgeServiceCheckKeyProcedure:        recordOutput,
	keyforgev1.KeyforgeServiceCreateKeyProcedure:       recordOutput,
	keyforgev1.KeyforgeServiceExportEvidenceProcedure:  recordOutput,
	keyforgev1.KeyforgeServiceExportLedgerProcedure:    recordOutput,
	keyforgev1.KeyforgeServiceExportKeyProcedure:       recordOutput,
	keyforgev1.KeyforgeServiceGetAddressProcedure:      recordOutput,
	keyforgev1.KeyforgeServiceGetCredentialsProcedure:  recordOutput,
	keyforgev1.KeyforgeServiceGetKeyProcedure:          recordOutput,
	keyforgev1.KeyforgeServiceGetKeysProcedure:         recordOutput,
	keyforgev1.KeyforgeServiceGetVaultProcedure:        recordOutput,
	keyforgev1.KeyforgeServiceListKeysProcedure:        recordOutput,
	keyforgev1.KeyforgeServiceListVerdictsProcedure:    recordOutput,
	keyforgev1.KeyforgeServiceReadArchivePageProcedure: recordOutput,
	keyforgev1.KeyforgeServiceReshareKeyProcedure:      recordOutput,
	keyforgev1.KeyforgeServiceSignProcedure:            recordOutput,
	keyforgev1.KeyforgeServiceStreamKeyFileProcedure:   recordOutput,

	keyforgev1.KeyforgeServiceGetStatusProcedure:        localOutput,
	keyforgev1.KeyforgeServiceRecoverReplicaProcedure:   localOutput,
	keyforgev1.KeyforgeServiceTransferLeaderProcedure:   localOutput,
	keyforgev1.KeyforgeServiceValidateRecoveryProcedure: localOutput,
}

// prefixProcedures return certified entries, and do not claim that no later ones exist. They stay available without a
// read lease. Those with wholeLedgerOutput still fail while an outage of the witnesses leaves any entry uncertified.
var prefixProcedures = []string{
	keyforgev1.KeyforgeServiceBackUpRefereeProcedure,
	keyforgev1.KeyforgeServiceExportEvidenceProcedure,
	keyforgev1.KeyforgeServiceExportKeyProcedure,
	keyforgev1.KeyforgeServiceExportLedgerProcedure,
	keyforgev1.KeyforgeServiceGetCredentialsProcedure,
	keyforgev1.KeyforgeServiceReadArchivePageProcedure,
	keyforgev1.KeyforgeServiceStreamKeyFileProcedure,
}

// outputGate withholds each response, final refusal and stream until the entries that it can reflect are certified, so
// that no recovery contradicts what a caller has seen. It then requires the read lease, so that none has preceded it.
type outputGate struct{ *server }

func (g outputGate) releaseOutput(ctx context.Context, procedure string, handlerErr error) error {
	return ReleaseOutput(procedure, handlerErr, func() error { return g.certifyResult(ctx) }, g.Backend.CheckReadLease)
}

// ReleaseOutput returns handlerErr once the result of a handler of procedure may be sent, or else the error of
// certifyLedger or checkReadLease. It has no state and reads no clock, so that the simulation can run it.
func ReleaseOutput(procedure string, handlerErr error, certifyLedger, checkReadLease func() error) error {
	class := outputClasses[procedure]
	if class == localOutput || handlerErr != nil && !reflectsLedger(handlerErr) {
		return handlerErr
	}
	if class != recordOutput || handlerErr != nil {
		if err := certifyLedger(); err != nil {
			return err
		}
	}
	if handlerErr == nil && slices.Contains(prefixProcedures, procedure) {
		return nil
	}
	return cmp.Or(checkReadLease(), handlerErr)
}

// certifyResult is certifyLedger with a refusal for a caller whose request may have changed the ledger.
func (g outputGate) certifyResult(ctx context.Context) error {
	err := g.certifyLedger(ctx)
	if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal {
		return refusal.NewWithDelay(refused.Reason, refused.RetryAfter, "the result is not certified yet, although a "+
			"requested change may be in effect; repeat the request: %s", refused.Message)
	}
	return err
}

// reflectsLedger reports whether err is a final refusal that this replica's ledger can have caused.
func reflectsLedger(err error) bool {
	refused, isRefusal := errors.AsType[*refusal.Error](err)
	_, isFromLeader := errors.AsType[leaderRefusal](err)
	return isRefusal && !isFromLeader &&
		(refused.Reason == refusal.Unauthenticated || slices.Contains(ledgerReasons, refused.Reason))
}

// certifyLedger returns once every entry that the caller can have read is certified.
func (s *server) certifyLedger(ctx context.Context) error {
	return s.limitCertification(ctx, s.Backend.WaitForLedgerCertification)
}

// limitCertification ends wait early enough to tell the caller of ctx why the ledger is not certified.
func (s *server) limitCertification(ctx context.Context, wait func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, certificationTimeout))
	defer cancel()
	err := wait(limited)
	if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		return err
	}
	if shortage := s.Backend.GetStatus().WitnessShortage; shortage != nil {
		return shortage
	}
	return s.newQuorumRefusal(errors.New("the latest ledger entries are not certified"))
}

func (g outputGate) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if listing, _ := request.Any().(*keyforgev1.ListVerdictsRequest); err == nil && listing.GetOnlyPinProof() {
			return response, nil // It shows less than any of prefixProcedures.
		}
		if read, isRead := request.Any().(*keyforgev1.GetSpendingKeyRequest); isRead && read.GetAcceptUncertified() &&
			err == nil {
			return response, nil
		}
		if err := g.releaseOutput(ctx, request.Spec().Procedure, err); err != nil {
			return nil, err
		}
		if err := g.markUnleased(ctx, request.Spec().Procedure, response.Header()); err != nil {
			return nil, err
		}
		return response, nil
	}
}

// markUnleased lets the caller of one of prefixProcedures look for a recovered referee among its other endpoints.
func (g outputGate) markUnleased(ctx context.Context, procedure string, header http.Header) error {
	if !slices.Contains(prefixProcedures, procedure) || procedure == keyforgev1.KeyforgeServiceGetCredentialsProcedure ||
		g.Backend.CheckReadLease() == nil {
		return nil
	}
	return g.limitCertification(ctx, func(ctx context.Context) error {
		log, err := g.Backend.WaitForCertification(ctx, 1)
		if err != nil {
			return err
		}
		header.Set(apilink.UnleasedSizeHeader, strconv.FormatUint(log.GetSigned().Size, 10))
		if loss := log.GetView().GetLatestLoss(); loss.Index > 0 {
			prefix, err := log.GetView().ComputePrefixCheckpoint(loss.Index + 1)
			if err != nil {
				return err
			}
			header.Set(apilink.UnleasedLossHeader, fmt.Sprint(prefix.Size, " ", prefix.Root))
		}
		return nil
	})
}

func (outputGate) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (g outputGate) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		procedure := stream.Spec().Procedure
		err := next(ctx, &gatedStream{StreamingHandlerConn: stream,
			releaseOutput: func() error {
				if err := g.releaseOutput(ctx, procedure, nil); err != nil {
					return err
				}
				return g.markUnleased(ctx, procedure, stream.ResponseHeader())
			}})
		if err == nil {
			return nil
		}
		return g.releaseOutput(ctx, procedure, err)
	}
}

// gatedStream waits before its first message. Every stream carries one file, whose content is fixed by then.
type gatedStream struct {
	connect.StreamingHandlerConn
	releaseOutput func() error
	isReleased    bool
}

func (s *gatedStream) Send(message any) error {
	if !s.isReleased {
		if err := s.releaseOutput(); err != nil {
			return err
		}
		s.isReleased = true
	}
	return s.StreamingHandlerConn.Send(message)
}
