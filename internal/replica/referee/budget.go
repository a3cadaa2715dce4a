package referee

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/verdicts"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// requestLimits apply to the work that a replica has not asked for. Answers are bounded by the requests for them, and
// outcome streams are paced.
var requestLimits = fairshare.Limits{TotalRate: 0.5, PeerRate: 0.1, Burst: 200 * time.Millisecond}

// The processor time that is charged for a request.
const (
	confirmationCost = 25 * time.Microsecond // Per share.
	padOrderCost     = time.Microsecond
	signatureCost    = 100 * time.Microsecond
	queryCost        = 200 * time.Microsecond
	// responseByteCost is added to queryCost once the size of the response is known.
	responseByteCost = 20 * time.Nanosecond
	// headerCost covers the reads of a reshare's descriptor and record, and one signature.
	headerCost   = 500 * time.Microsecond
	evidenceCost = time.Millisecond
	// proofCost is that of a justification for the largest committee.
	proofCost = 10 * time.Millisecond
	// ecdsaEvidenceCost is that of an invalid product, whose verifier repeats 128 base OTs.
	ecdsaEvidenceCost = 25 * time.Millisecond
	// abuseFactor multiplies the cost of a request that no honest member of the pool sends.
	abuseFactor = 100
)

// peerBudgets survive a reconnection.
type peerBudgets struct {
	requests *fairshare.Meter
	// Heartbeats and epoch registrations have rates of their own, so that no debt makes an operator look offline.
	heartbeats, registrations map[signature.PublicKey]*rate.Limiter
}

func newPeerBudgets() peerBudgets {
	return peerBudgets{fairshare.NewMeter(requestLimits), make(map[signature.PublicKey]*rate.Limiter),
		make(map[signature.PublicKey]*rate.Limiter)}
}

// chargeBudget reports whether the peer may have the message handled now.
func (n *Node) chargeBudget(peer machine.Peer, received message.Message) (isAdmitted bool) {
	now := n.options.Loop.Now()
	takeToken := func(limiters map[signature.PublicKey]*rate.Limiter, perSecond rate.Limit, burst int) bool {
		if limiters[peer.Key] == nil {
			limiters[peer.Key] = rate.NewLimiter(perSecond, burst)
		}
		return limiters[peer.Key].AllowN(eventloop.ConvertLoopTime(now), 1)
	}
	var forwardingWorker signature.PublicKey
	if forwarded, isForwarded := received.(*message.RunnerEvidence); isForwarded &&
		forwarded.Accuser != (signature.PublicKey{}) && peer.Role == machine.RoleWorker &&
		peer.Index == n.config.ReplicaIndex {
		forwardingWorker = peer.Key
		if peer, _ = n.FindPeer(forwarded.Accuser); peer.Role != machine.RoleOperator {
			return false
		}
		received = &forwarded.EvidenceSubmission
	}
	switch received.(type) {
	case *message.Heartbeat, *message.LeaderQuery:
		isAdmitted = takeToken(n.budgets.heartbeats, 20, 40)
	case *message.EpochRegistration:
		isAdmitted = takeToken(n.budgets.registrations, 1, 10)
	default:
		cost := n.estimateCost(peer, forwardingWorker, received)
		isAdmitted = cost == 0 || n.budgets.requests.AdmitWork(peer.Key, cost, now)
	}
	if !isAdmitted {
		n.metrics.RecordValue(machine.DroppedMessagesMetric, 1)
	}
	return isAdmitted
}

func (n *Node) chargeResponse(response machine.ResponseBuilt) {
	n.budgets.requests.ChargeWork(response.Peer, time.Duration(response.Size)*responseByteCost, n.options.Loop.Now())
}

// estimateCost returns 0 for a message that is always handled. worker is that of dispute.EvidenceSource.
func (n *Node) estimateCost(peer machine.Peer, worker signature.PublicKey, received message.Message) time.Duration {
	switch received := received.(type) {
	case *message.EvidenceSubmission:
		return n.estimateEvidenceCost(peer, worker, received)
	case *message.SigningEvidenceSubmission:
		return proofCost
	case *message.ECDSAEvidenceSubmission:
		if n.GetView().Registry.IsEjected(received.GetAccusedKey()) {
			return queryCost
		}
		return ecdsaEvidenceCost
	case *message.AuthorityChanges, *message.LinkReport, *message.RelayedCheckpoint, *message.SegmentCertificate:
		return evidenceCost
	case *message.LateHeader:
		return headerCost
	case *message.ReopeningNotice, *message.CancellationNotice, *message.SegmentSignature:
		return signatureCost
	case *message.ApprovalRequest:
		if !n.process.IsLeader(peer.Index) {
			return queryCost
		}
	case *message.CertifiedOutcomeQuery, *message.ClosedKeyQuery: // A retired operator sends these to erase its shares.
		if peer.Role == machine.RoleOperator && peer.Operator.Status == state.StatusEjected {
			return abuseFactor * queryCost
		}
		return queryCost
	case *message.SessionQuery, *message.StatementQuery, *message.CheckpointRequest, *message.ConsistencyRequest,
		*message.LedgerSizeRequest, *message.ExportQuery, *message.RetainedRecordRequest:
		if peer.Role == machine.RoleOperator && peer.Operator.IsRemoved() {
			return abuseFactor * queryCost
		}
		return queryCost
	case *message.PadRecipientQuery:
		return signatureCost
	case *message.PadOrders:
		return time.Duration(len(received.Orders)) * padOrderCost
	case *message.ShareConfirmation:
		return time.Duration(len(received.Sessions)) * confirmationCost
	}
	return 0
}

func (n *Node) estimateEvidenceCost(
	peer machine.Peer, worker signature.PublicKey, submission *message.EvidenceSubmission,
) time.Duration {
	query := &verdicts.EvidenceAllowanceQuery{Source: dispute.EvidenceSource{Accuser: peer.Key, Worker: worker},
		Submission: submission}
	n.router.DeliverEvent(query)
	switch {
	case query.IsExempt || n.GetView().Registry.IsEjected(submission.Culprit):
		return 0
	case submission.Evidence.Justification == nil:
		return evidenceCost
	case peer.Role == machine.RoleReplica: // Only replicas receive justifications.
		return proofCost
	}
	return abuseFactor * proofCost
}
