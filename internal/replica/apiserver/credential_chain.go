package apiserver

import (
	"context"
	"encoding/hex"
	"errors"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	// maxLinkClockLead is how far the record of a link may be ahead of this clock, and still restrict the next link.
	maxLinkClockLead = time.Minute
	// maxReportedClockLead is the same for next_policy_epoch, which a replica with a slower clock than the leader's may
	// report. It is below the lead of five minutes at which an offline machine refuses a link.
	maxReportedClockLead = 290 * time.Second
)

func (s *server) describeChain(response *keyforgev1.GetSpendingKeyResponse, enrollment *state.Enrollment) error {
	view := s.Backend.GetView()
	response.SupportsRecoveryKey, response.TenantSalt = true, view.DeriveTenantSalt(enrollment.ID.Tenant).String()
	response.PendingRecoveryKey = hex.EncodeToString(enrollment.PendingRecoveryKey)
	response.PendingEndorsed = enrollment.IsPendingEndorsed
	if chain := enrollment.Chain; chain != nil {
		link := chain.GetHighestLink()
		response.RecoveryKey = hex.EncodeToString(chain.Root.RecoveryKey)
		response.FirstSpendingKey = hex.EncodeToString(chain.Root.SpendingKey)
		response.LinkSequence, response.LinkSignature = link.Sequence, hex.EncodeToString(link.Signature)
		response.ChainStartIndex, response.ApprovalPolicy = enrollment.ChainIndex, apilink.EncodeApprovalPolicy(link.Policy)
	}
	if view.Rules.BindsLinksToPredecessor {
		branch := view.GetLatestLoss().GetBranchID()
		response.BindingBranch = hex.EncodeToString(branch[:])
		response.HasBinding = enrollment.BoundLinkIndex > view.GetLatestLoss().Index
	}
	if !view.Rules.OrdersLinksByTime {
		return nil
	}
	history, err := s.recentLinks.readHistory(view, enrollment.ID.Tenant)
	minTime := max(discardFutureTime(history.linkTime, maxReportedClockLead),
		discardFutureTime(history.barrierTime, maxReportedClockLead)).ToTime().Add(time.Second)
	current := protocol.ChainLink{Sequence: response.GetLinkSequence()}
	next := protocol.ChainLink{Sequence: current.ComputeNextEpochSequence(minTime)}
	response.NextPolicyEpoch = uint32(next.GetPolicyEpoch())
	response.NeedsPolicyEpoch = history.needsPolicyEpoch
	return err
}

// parseOptionalSignature returns nil for an absent source.
func parseOptionalSignature(source *keyforgev1.SpendingSignature, name string) (*protocol.SpendingSignature, error) {
	if source == nil {
		return nil, nil
	}
	parsed := new(protocol.SpendingSignature)
	return parsed, copySpendingSignature(parsed, source, name)
}

// discardFutureTime returns 0 for a recordTime that is maxLead or more ahead of this clock.
func discardFutureTime(recordTime record.Timestamp, maxLead time.Duration) record.Timestamp {
	if time.Until(recordTime.ToTime()) >= maxLead {
		return 0
	}
	return recordTime
}

// isDatedBefore is false for a link without a time.
func isDatedBefore(link *protocol.ChainLink, recordTime record.Timestamp) bool {
	return link.GetTime() > 0 && link.GetTime() < uint64(discardFutureTime(recordTime, maxLinkClockLead).ToTime().Unix())
}

// checkLinkDate stands in for the binding that link lacks.
func (s *server) checkLinkDate(chain *protocol.CredentialChain, link *protocol.ChainLink) error {
	view, current := s.Backend.GetView(), chain.GetHighestLink()
	history, err := s.recentLinks.readHistory(view, chain.Root.Tenant)
	if err != nil {
		return err
	}
	// The current link may have waited for its signature, so its own time does not show when it took effect.
	if isDatedBefore(link, history.linkTime) {
		return refusal.New(refusal.Rejected, "link %d is dated before %s, when another link made %x the spending key; "+
			"check this machine's clock and `keyforge spending-key status`, and repeat the request if it is still intended",
			link.Sequence, history.linkTime, current.SpendingKey)
	}
	// Otherwise link could make the ledger reject a lost one with the same sequence, which the operators return.
	if isDatedBefore(link, history.lossTime) {
		return refusal.New(refusal.Rejected, "link %d is dated before the disaster recovery of %s; check this machine's "+
			"clock and `keyforge spending-key status`, and repeat the request if it is still intended", link.Sequence,
			history.lossTime)
	}
	return nil
}

// checkNewLink compares a new link with each earlier one. The SDK knows only the first and the highest.
func (s *server) checkNewLink(chain *protocol.CredentialChain, link *protocol.ChainLink, isBound bool) error {
	view, current := s.Backend.GetView(), chain.GetHighestLink()
	if link.Sequence <= current.Sequence {
		return nil
	}
	if err := link.CheckPolicyEpoch(&current); err != nil {
		return refusal.New(refusal.Rejected, "%v", err)
	}
	if !isBound {
		if err := s.checkLinkDate(chain, link); err != nil {
			return err
		}
	}
	if link.Policy == nil {
		return nil
	}
	links, err := view.ListRecordedLinks(chain.Root.Tenant)
	if err != nil {
		return err
	}
	if err := link.CheckKeyReuse(append(links, chain.ListLinks()...)...); err != nil {
		return refusal.New(refusal.Rejected, "%v", err)
	}
	return nil
}

func parseLink(request *keyforgev1.ReplaceSpendingKeyRequest) (*protocol.ChainLink, error) {
	signed, err := parseOptionalSignature(&keyforgev1.SpendingSignature{Key: request.GetSpendingKey(),
		Value: request.GetSignature()}, "spending_key or signature")
	if err != nil {
		return nil, err
	}
	policy, err := apilink.ParseApprovalPolicy(request.GetApprovalPolicy())
	if err != nil {
		return nil, refusal.New(refusal.InvalidArgument, "approval_policy: %v", err)
	}
	return &protocol.ChainLink{Sequence: request.GetSequence(), SpendingKey: signed.Key, Signature: signed.Value,
		Policy: policy}, nil
}

// planExtension returns the tenant's chain in the local ledger, and the record that adds link to it.
func (s *server) planExtension(
	tenant string, link *protocol.ChainLink, bindingSignature []byte,
) (*protocol.CredentialChain, *record.ExtendChain, error) {
	enrollment, err := s.Backend.GetView().GetEnrollment(tenant)
	if err != nil {
		return nil, nil, err
	}
	if enrollment.Chain == nil {
		return nil, nil, refusal.New(refusal.Rejected, "tenant %s has no recovery key; call EnrollSpendingKey", tenant)
	}
	body := &record.ExtendChain{Chain: protocol.CredentialChain{Root: enrollment.Chain.Root, Latest: link}}
	if len(bindingSignature) > 0 {
		binding := &keyforgev1.SpendingSignature{Key: body.Chain.Root.RecoveryKey, Value: bindingSignature}
		body.Binding, err = parseOptionalSignature(binding, "binding_signature")
	}
	return enrollment.Chain, body, err
}

// prioritizeReplacement precedes the wait for a forward slot. The leader reports any error.
func (s *server) prioritizeReplacement(ctx context.Context, request *keyforgev1.ReplaceSpendingKeyRequest) {
	tenant, tenantErr := s.getPossiblyRevokedTenant(ctx)
	link, linkErr := parseLink(request)
	if tenantErr != nil || linkErr != nil {
		return
	}
	if _, body, err := s.planExtension(tenant, link, request.GetBindingSignature()); err == nil {
		prioritizeObjection(ctx, s.Backend.GetView(), body)
	}
}

// ReplaceSpendingKey implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ReplaceSpendingKey(
	ctx context.Context, request *keyforgev1.ReplaceSpendingKeyRequest,
) (*keyforgev1.ReplaceSpendingKeyResponse, error) {
	if leader, isKnown := s.Backend.GetLeader(); !isKnown || leader != s.ownIndex {
		s.prioritizeReplacement(ctx, request)
	}
	return serveOnceOnLeader(ctx, s, request, func() (*keyforgev1.ReplaceSpendingKeyResponse, error) {
		tenant, err := s.getPossiblyRevokedTenant(ctx)
		if err != nil {
			return nil, err
		}
		link, err := parseLink(request)
		if err != nil {
			return nil, err
		}
		if err := s.waitForRaftBarrier(ctx); err != nil {
			return nil, err
		}
		chain, body, err := s.planExtension(tenant, link, request.GetBindingSignature())
		if err != nil {
			return nil, err
		}
		if err := s.checkNewLink(chain, link, body.Binding != nil); err != nil {
			return nil, err
		}
		response := new(keyforgev1.ReplaceSpendingKeyResponse)
		response.LedgerIndex, err = s.Backend.SubmitTenantRecord(ctx, signature.PublicKey{}, body)
		if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal && refused.Reason == refusal.Rejected {
			if isRepeated, readErr := s.Backend.GetView().IsRepeatedLink(body); readErr != nil {
				err = readErr
			} else if isRepeated {
				history, err := s.recentLinks.readHistory(s.Backend.GetView(), tenant)
				return &keyforgev1.ReplaceSpendingKeyResponse{PrecedesRecovery: history.precedesRecovery}, err
			}
		}
		return response, err
	}, serviceClient.ReplaceSpendingKey)
}
