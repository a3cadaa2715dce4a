package apiserver

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/linkattestation"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// SpendingBackend is the part of LeaderBackend that serves signatures and spending credentials.
type SpendingBackend interface {
	// SignMessage commits the request's record, and returns the holders' signature. It sets request.Done.
	SignMessage(ctx context.Context, request *signingservice.SignRequest) (signingservice.Signature, error)
	// SubmitTenantRecord commits a record that carries a tenant's signatures, and returns its ledger index. It
	// refuses a record that would follow the revocation of callerKey, which is zero where acceptsRevokedTenant holds.
	// A follower returns refusal.ErrNotLeader, but keeps a valid reopening or cancellation.
	SubmitTenantRecord(ctx context.Context, callerKey signature.PublicKey, body record.Body) (uint64, error)
	// AttestLink returns what the active operators have signed about the highest link of tenant. A follower serves it.
	AttestLink(ctx context.Context, tenant string, nonce protocol.Digest) (linkattestation.Result, error)
}

// acceptsRevokedTenant reports whether a revoked certificate may call procedure. The ledger then decides by the
// signature of a spending key or recovery key, so that administrators cannot silence those by a revocation.
func acceptsRevokedTenant(procedure string) bool {
	return procedure == keyforgev1.KeyforgeServiceGetSpendingKeyProcedure ||
		procedure == keyforgev1.KeyforgeServiceAttestLinkProcedure ||
		procedure == keyforgev1.KeyforgeServiceCancelEnrollmentProcedure ||
		procedure == keyforgev1.KeyforgeServiceReplaceSpendingKeyProcedure
}

// getPossiblyRevokedTenant is getTenant for those procedures.
func (s *server) getPossiblyRevokedTenant(ctx context.Context) (string, error) {
	if tenant := s.Backend.GetView().Registry.FindTenantByKey(getCaller(ctx).key); tenant != nil {
		return tenant.Name, nil
	}
	return getTenant(ctx)
}

func copyFixedField(destination, source []byte, name string) error {
	if len(source) != len(destination) {
		return refusal.New(refusal.InvalidArgument, "%s has %d bytes, expected %d", name, len(source), len(destination))
	}
	copy(destination, source)
	return nil
}

// copySpendingSignature refuses a source that exceeds the limits of the ledger's encoding.
func copySpendingSignature(
	destination *protocol.SpendingSignature, source *keyforgev1.SpendingSignature, name string,
) error {
	encoded := wire.Encode(&protocol.SpendingSignature{Key: source.GetKey(), Value: source.GetValue()})
	if err := wire.Decode(encoded, destination); err != nil {
		return refusal.New(refusal.InvalidArgument, "%s: %v", name, err)
	}
	return nil
}

func parseTweaks(source []*keyforgev1.Tweak) (tweaks []frost.Tweak, err error) {
	if len(source) > protocol.MaxTweakCount {
		return nil, refusal.New(refusal.InvalidArgument, "%d tweaks exceed the limit of %d", len(source),
			protocol.MaxTweakCount)
	}
	for index, tweak := range source {
		tweaks = append(tweaks, frost.Tweak{IsXOnly: tweak.GetXOnly()})
		err = cmp.Or(err, copyFixedField(tweaks[index].Value[:], tweak.GetValue(), "a tweak"))
	}
	return tweaks, err
}

// parseSpendingRequest returns the caller's record for authorization, without a message digest.
func (s *server) parseSpendingRequest(
	ctx context.Context, authorization *keyforgev1.Authorization, purpose protocol.Purpose,
) (*record.SpendingRequest, error) {
	tweaks, err := parseTweaks(authorization.GetTweaks())
	if err != nil {
		return nil, err
	}
	if size, limit := len(authorization.GetPublicKey()), group.Secp256k1Group.GetPointSize(); size > limit {
		return nil, refusal.New(refusal.InvalidArgument, "public_key has %d bytes, expected at most %d; in JSON it is "+
			"base64, unlike the hex public_key of a Key", size, limit)
	}
	parsed := protocol.Authorization{Purpose: purpose, PublicKey: authorization.GetPublicKey(),
		Tweaks: tweaks, Expiry: authorization.GetExpiryMs()}
	tenant, err := getTenant(ctx)
	err = cmp.Or(err, copySpendingSignature(&parsed.Signature, authorization.GetSignature(), "signature"))
	if err := cmp.Or(err, copyFixedField(parsed.RequestID[:], authorization.GetRequestId(), "request_id")); err != nil {
		return nil, err
	}
	return s.Backend.GetView().PlanSpendingRequest(tenant, parsed)
}

// selectSignedBytes returns the request's message, or its digest for ECDSA.
func selectSignedBytes(request *keyforgev1.SignRequest, hiddenTweaks []frost.Tweak) (protocol.Purpose, []byte, error) {
	message, digest, authorization := request.GetMessage(), request.GetDigest(), request.GetAuthorization()
	switch hasTweaks := len(authorization.GetTweaks()) > 0; {
	case hasTweaks && len(hiddenTweaks) > 0:
		return 0, nil, errors.New("hidden_tweaks and authorization.tweaks are both set")
	case len(digest) == 0:
		return protocol.PurposeSign, message, protocol.ValidateMessage(message)
	case len(message) > 0:
		return 0, nil, errors.New("message and digest are both set, expected digest only for an ECDSA key")
	case hasTweaks:
		return 0, nil, errors.New("digest and authorization.tweaks are both set; an ECDSA key takes only hidden_tweaks")
	}
	err := protocol.ValidateECDSAInput(digest, hiddenTweaks)
	if err == nil && len(hiddenTweaks) > 0 {
		_, err = dkls.TweakPublicKey(authorization.GetPublicKey(), hiddenTweaks[0].Value)
	}
	return protocol.PurposeSignECDSA, digest, err
}

// checkSchnorrTweaks refuses tweaks that no holder could apply, before the ledger records their authorization.
func checkSchnorrTweaks(authorization *protocol.Authorization, hiddenTweaks []frost.Tweak) error {
	tweaks := slices.Concat(hiddenTweaks, authorization.Tweaks)
	if len(tweaks) == 0 || authorization.Purpose != protocol.PurposeSign {
		return nil
	}
	point, err := group.Secp256k1Group.DecodePublicPoint(authorization.PublicKey)
	if err != nil {
		return fmt.Errorf("tweaks need a secp256k1 key, and public_key is not one: %w", err)
	}
	_, err = frost.NewKey(group.Secp256k1Group, []group.Point{point}, tweaks...)
	return err
}

// Sign implements keyforgev1.KeyforgeServiceHandler.
func (s *server) Sign(ctx context.Context, request *keyforgev1.SignRequest) (*keyforgev1.SignResponse, error) {
	var salt protocol.Digest
	if err := copyFixedField(salt[:], request.GetSalt(), "salt"); err != nil {
		return nil, err
	}
	hiddenTweaks, err := parseTweaks(request.GetHiddenTweaks())
	if err != nil {
		return nil, err
	}
	approvals, err := parseApprovals(request.GetApprovals())
	if err != nil {
		return nil, err
	}
	purpose, message, err := selectSignedBytes(request, hiddenTweaks)
	if err != nil {
		return nil, refusal.New(refusal.InvalidArgument, "%v", err)
	}
	return serveOnceOnLeader(ctx, s, request, func() (*keyforgev1.SignResponse, error) {
		body, err := s.parseSpendingRequest(ctx, request.GetAuthorization(), purpose)
		if err != nil {
			return nil, err
		}
		if err := checkSchnorrTweaks(&body.Authorization, hiddenTweaks); err != nil {
			return nil, refusal.New(refusal.InvalidArgument, "%v", err)
		}
		if _, err := s.checkPin(ctx, request.GetPin()); err != nil {
			return nil, err
		}
		body.Approvals = approvals
		body.Authorization.MessageDigest = protocol.ComputeMessageDigest(salt, message, hiddenTweaks...)
		if err := s.checkVoidApprovals(body); err != nil {
			return nil, err
		}
		signed, err := s.Backend.SignMessage(ctx, &signingservice.SignRequest{TenantKey: getCaller(ctx).key, Record: body,
			Message: message, HiddenTweaks: hiddenTweaks, Salt: salt})
		if err != nil {
			return nil, err
		}
		response := &keyforgev1.SignResponse{Signature: signed.Value, PublicKey: signed.PublicKey,
			LedgerIndex: signed.Record.Index, CertifiedRecord: wire.Encode(signed.Record)}
		if purpose == protocol.PurposeSignECDSA {
			response.RecoveryId, response.Der = uint32(signed.RecoveryID), dkls.EncodeDER([64]byte(signed.Value))
		}
		response.Ledger, err = s.provePrefix(ctx, s.Backend.GetView(), signed.Record.Index+1, request.GetPin())
		return response, err
	}, serviceClient.Sign)
}

// AuthorizeExport implements keyforgev1.KeyforgeServiceHandler.
func (s *server) AuthorizeExport(
	ctx context.Context, request *keyforgev1.AuthorizeExportRequest,
) (*keyforgev1.AuthorizeExportResponse, error) {
	return serveOnceOnLeader(ctx, s, request, func() (*keyforgev1.AuthorizeExportResponse, error) {
		// A retry succeeds without a proposal.
		if err := s.confirmLeadership(ctx); err != nil {
			return nil, err
		}
		body, err := s.parseSpendingRequest(ctx, request.GetAuthorization(), protocol.PurposeExport)
		if err != nil {
			return nil, err
		}
		index, err := s.Backend.SubmitTenantRecord(ctx, getCaller(ctx).key, body)
		if isRejection(err) {
			// A retry finds its own record, and so needs no second signature.
			recorded, findErr := s.Backend.GetView().FindRepeatedRequest(state.NewCommand(time.Now(), body))
			if findErr == nil {
				index, err = recorded, nil
			}
		}
		return &keyforgev1.AuthorizeExportResponse{LedgerIndex: index}, err
	}, serviceClient.AuthorizeExport)
}

// serveOnceOnLeader is serveOnLeader without its retries, which the ledger could refuse as repeated records.
func serveOnceOnLeader[Request, Response any](
	ctx context.Context, s *server, request Request, serve func() (Response, error),
	method func(serviceClient, context.Context, Request) (Response, error),
) (response Response, err error) {
	if leader, isKnown := s.Backend.GetLeader(); isKnown && leader == s.ownIndex || getCaller(ctx).isForwarded {
		response, err = serve()
	} else {
		response, err = forwardRequest(ctx, s, request, method)
	}
	if errors.Is(err, refusal.ErrNotLeader) || errors.Is(err, errNoLeader) {
		return response, s.newQuorumRefusal(err)
	}
	return response, err
}

// GetSpendingKey implements keyforgev1.KeyforgeServiceHandler.
func (s *server) GetSpendingKey(
	ctx context.Context, request *keyforgev1.GetSpendingKeyRequest,
) (*keyforgev1.GetSpendingKeyResponse, error) {
	if request.GetOnlyEnrollmentToken() {
		return s.issueEnrollmentToken(ctx, request)
	}
	tenant, err := s.getPossiblyRevokedTenant(ctx)
	if err == nil && request.GetAcceptUncertified() {
		err = s.waitForRaftBarrier(ctx)
	} else if err == nil {
		err = s.waitForReadBarrier(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s.describeSpendingKey(tenant, request)
}

// describeSpendingKey needs a preceding read barrier. request may be nil.
func (s *server) describeSpendingKey(
	tenant string, request *keyforgev1.GetSpendingKeyRequest,
) (*keyforgev1.GetSpendingKeyResponse, error) {
	enrollment, enrollmentErr := s.Backend.GetView().GetEnrollment(tenant)
	suspension, err := s.Backend.GetView().FindSuspension(tenant)
	if err := cmp.Or(enrollmentErr, err); err != nil {
		return nil, err
	}
	response := &keyforgev1.GetSpendingKeyResponse{Tenant: tenant, Sequence: enrollment.ID.Sequence,
		AwaitsLossAcceptance: suspension != nil && !suspension.AllowsSpending}
	if err := s.describeChain(response, enrollment); err != nil {
		return nil, err
	}
	if active := enrollment.Active; active != nil {
		response.ActiveKey = hex.EncodeToString(active.Key)
		registry := s.Backend.GetView().Registry
		response.ActivatedAfterDelay = request.GetIncludeActivation() && enrollment.Chain == nil && active.DelayStart != 0
		response.Suspended = registry.IsSuspended(enrollment)
		response.ApprovedCertificateKey = hex.EncodeToString(registry.FindApprovedKey(enrollment))
	}
	if pending := enrollment.Pending; pending != nil {
		response.PendingKey = hex.EncodeToString(pending.Key)
		if pending.DelayStart != 0 {
			response.PendingSince = pending.DelayStart.String()
		}
	}
	return response, nil
}

// EnrollSpendingKey implements keyforgev1.KeyforgeServiceHandler.
func (s *server) EnrollSpendingKey(
	ctx context.Context, request *keyforgev1.EnrollSpendingKeyRequest,
) (*keyforgev1.EnrollSpendingKeyResponse, error) {
	return serveOnceOnLeader(ctx, s, request, func() (*keyforgev1.EnrollSpendingKeyResponse, error) {
		tenant, err := getTenant(ctx)
		if err != nil {
			return nil, err
		}
		body := &record.Enroll{ID: record.EnrollmentID{Tenant: tenant, Sequence: request.GetSequence()}}
		body.Predecessor, err = parseOptionalSignature(request.GetPredecessor(), "predecessor")
		body.RecoveryKey = request.GetRecoveryKey()
		if len(body.RecoveryKey) > 0 && body.RecoveryKey.ValidateKey() != nil {
			err = refusal.New(refusal.InvalidArgument, "recovery_key is not an Ed25519 key or an uncompressed P-256 point")
		}
		if err := cmp.Or(err, copySpendingSignature(&body.Identity, request.GetIdentity(), "identity"),
			copySpendingSignature(&body.Credential, request.GetCredential(), "credential")); err != nil {
			return nil, err
		}
		index, err := s.submitEnrollment(ctx, body, request.GetEnrollmentToken())
		return &keyforgev1.EnrollSpendingKeyResponse{LedgerIndex: index}, err
	}, serviceClient.EnrollSpendingKey)
}

// submitEnrollment returns the ledger index of body, or 0 if it repeats the tenant's latest enrollment.
func (s *server) submitEnrollment(ctx context.Context, body *record.Enroll, tokenValue string) (_ uint64, err error) {
	if err := s.waitForReadBarrier(ctx); err != nil {
		return 0, err
	}
	view := s.Backend.GetView()
	if isRepeated, err := view.IsRepeatedEnrollment(body); isRepeated || err != nil {
		return 0, err
	}
	if body.IsDelayed, err = view.RequiresEnrollmentDelay(body); err != nil {
		return 0, err
	}
	return s.commitEnrollment(ctx, body, tokenValue)
}

// CancelEnrollment implements keyforgev1.KeyforgeServiceHandler.
func (s *server) CancelEnrollment(
	ctx context.Context, request *keyforgev1.CancelEnrollmentRequest,
) (*keyforgev1.CancelEnrollmentResponse, error) {
	tenant, err := s.getPossiblyRevokedTenant(ctx)
	if err != nil {
		return nil, err
	}
	body := &record.CancelEnrollment{ID: record.EnrollmentID{Tenant: tenant, Sequence: request.GetSequence()}}
	if err := copySpendingSignature(&body.Signature, request.GetSignature(), "signature"); err != nil {
		return nil, err
	}
	if leader, isKnown := s.Backend.GetLeader(); !isKnown || leader != s.ownIndex {
		// This follower keeps it, in case the leader omits it. The forwarded request reports any error.
		_, _ = s.Backend.SubmitTenantRecord(ctx, signature.PublicKey{}, body)
	}
	return serveOnceOnLeader(ctx, s, request, func() (*keyforgev1.CancelEnrollmentResponse, error) {
		if getCaller(ctx).tenant == tenant { // A revoked certificate must not block enrollments.
			if err := s.invalidateEnrollmentToken(ctx, body); err != nil {
				return nil, err
			}
		}
		index, err := s.Backend.SubmitTenantRecord(ctx, signature.PublicKey{}, body)
		if isRejection(err) {
			if isRepeated, readErr := s.isRepeatedCancellation(ctx, body); isRepeated || readErr != nil {
				index, err = 0, readErr
			}
		}
		return &keyforgev1.CancelEnrollmentResponse{LedgerIndex: index}, err
	}, serviceClient.CancelEnrollment)
}

// isRepeatedCancellation fails on a deposed leader, which has not voided the enrollment token of its successor.
func (s *server) isRepeatedCancellation(ctx context.Context, body *record.CancelEnrollment) (bool, error) {
	// The rejection precedes this barrier, so refusalConfirmer must not count it.
	if err := s.waitForReadBarrier(context.WithValue(ctx, barrierContextKey{}, nil)); err != nil {
		return false, err
	}
	if leader, isKnown := s.Backend.GetLeader(); !isKnown || leader != s.ownIndex {
		return false, refusal.ErrNotLeader
	}
	return s.Backend.GetView().IsRepeatedCancellation(body)
}
