// Package possession challenges holders: for clients, for random keys, and to find out which operators are lost.
package possession

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	possessionTimeout = 3 * time.Second
	// maxCheckCount limits the queued and running checks of one requester.
	maxCheckCount = 32
	// maxProbeCount limits the operators that one maintenance step challenges.
	maxProbeCount = 8
	// maxSearchPageCount bounds the search for a key to challenge, in pages of state.MaxScanRowCount current keys.
	maxSearchPageCount = 16
)

// samplingRequester is not a valid tenant name.
const samplingRequester = "/sampling"

var (
	possessionChecksMetric   = machine.NewMetric("referee_possession_checks_total", "Possession checks of keys.")
	possessionFailuresMetric = machine.NewMetric("referee_possession_failures_total",
		"Holders that answered a possession check without a valid proof.")
)

var errCheckLimit = refusal.NewWithDelay(refusal.Overloaded, refusal.UnavailableRetryDelay,
	"%d possession checks of this tenant are running, which is the limit", maxCheckCount)

// checker runs possession checks and keeps what they show about each operator.
type checker struct {
	*Context
	getReachability func(*state.Operator) liveness.State
	// onResult runs after a check of a current generation, with the members that have failed it.
	onResult func(check *possessionCheck, failed protocol.IndexSet)
	// onProgress runs once a check has a threshold of proofs, and once it has ended.
	onProgress  func()
	onReadError func(error)
	// proofTimes holds the arrival time of each operator's latest response, to any check.
	proofTimes map[protocol.OperatorID]time.Duration
	operators  map[protocol.OperatorID]*operatorState
	// checks is in order of their start.
	checks []*possessionCheck
}

type possessionCheck struct {
	requester   string
	isForTenant bool
	startTime   time.Duration
	challenge   *message.PossessionChallenge
	session     *state.Session
	group       group.Group
	commitments vss.Commitments
	// awaited lists the challenged members that have not responded.
	awaited protocol.IndexSet
	// unreached lists the members that were not online at the start of a foreground check, and have not connected since.
	unreached protocol.IndexSet
	// relayed lists, by the index of a follower, the members whose proof it may still relay.
	relayed      [protocol.RefereeCount]protocol.IndexSet
	pendingCount int
	result       machine.CheckResult
	timer        eventloop.Timer
	// done is nil for a background check.
	done func(machine.CheckResult, error)
}

func startChecker(c *Context) *checker {
	p := &checker{Context: c, onReadError: c.ReportFailure, operators: make(map[protocol.OperatorID]*operatorState),
		onProgress: func() {}, proofTimes: make(map[protocol.OperatorID]time.Duration)}
	machine.HandleMessage(c, machine.RoleOperator, p.handleProof)
	machine.HandleStop(c, p.cancelChecks)
	return p
}

func (p *checker) handleRequest(request machine.CheckRequested) {
	if err := p.startCheck(request, false); err != nil && request.Done != nil {
		p.Defer(func() { request.Done(machine.CheckResult{}, err) })
	}
}

func (p *checker) hasCapacity(requester string) bool { return p.countChecks(requester) < maxCheckCount }

func (p *checker) countChecks(requester string) (checkCount int) {
	for _, check := range p.checks {
		if check.requester == requester {
			checkCount++
		}
	}
	return checkCount
}

func (p *checker) isProved(check *possessionCheck) bool {
	return check.result.Proved.Count() >= int(p.Genesis.Threshold)
}

// listBusyMembers returns the members without a response that have answered another check since the start of check. A
// member answers in order, so their challenges, or their heartbeats, are probably still queued.
func (p *checker) listBusyMembers(check *possessionCheck) (busy protocol.IndexSet) {
	for member := range (check.awaited | check.unreached).All() {
		if p.proofTimes[check.session.Members[member-1].Operator] > check.startTime {
			busy.Add(member)
		}
	}
	return busy
}

func loadCheck(view Ledger, generation state.Generation) (*possessionCheck, error) {
	session, err := view.GetSession(generation.OpenIndex)
	if err != nil {
		return nil, err
	}
	record, err := view.GetKeyRecord(generation.IssueIndex)
	if err != nil {
		return nil, err
	}
	check := &possessionCheck{session: session, result: machine.CheckResult{Generation: session.Generation},
		challenge: &message.PossessionChallenge{SessionID: session.ID, PublicKey: record.PublicKey}}
	if check.group, err = group.Get(session.Curve); err != nil {
		return nil, err
	}
	check.commitments, err = vss.DecodeCommitments(check.group, record.Commitments, int(view.GetGenesis().Threshold))
	if err != nil { // Only one replica verified a record of protocol version 2.
		return nil, refusal.New(refusal.Rejected, "the key at ledger index %d is invalid: %v", generation.IssueIndex, err)
	}
	return check, nil
}

// startCheck does not call request.Done after an error.
func (p *checker) startCheck(request machine.CheckRequested, isForTenant bool) error {
	if !p.hasCapacity(request.Requester) {
		return errCheckLimit
	}
	check, err := loadCheck(p.GetView(), request.Generation)
	if _, isRefusal := errors.AsType[*refusal.Error](err); isRefusal {
		return err
	} else if err == nil {
		err = p.ReadRandom(check.result.Salt[:])
	}
	if err != nil {
		p.onReadError(err)
		return err
	}
	check.challenge.Nonce = message.DeriveCheckNonce(check.result.Salt[:], request.ClientNonce)
	check.result.Proofs = make(map[protocol.Index]*message.PossessionProof)
	isForeground := request.Done != nil && request.Operators == nil
	for index, member := range check.session.Members {
		operator := p.GetView().GetRegistry().Operators[member.Operator]
		isSelected := request.Operators == nil || slices.Contains(request.Operators, operator.ID)
		if !isSelected || operator.IsRemoved() {
			continue
		}
		reachability := p.getReachability(operator)
		if reachability != liveness.Offline {
			check.awaited.Add(protocol.Index(index + 1))
			p.Send(operator.SigningKey, check.challenge)
		}
		if reachability != liveness.Online && isForeground {
			check.unreached.Add(protocol.Index(index + 1))
			if !operator.IsUnavailable() { // The followers may reach it.
				check.awaited.Add(protocol.Index(index + 1))
			}
		}
	}
	if isForeground {
		p.Schedule(relayDelay, func() { p.requestRelays(check) })
	}
	check.requester, check.done, p.checks = request.Requester, request.Done, append(p.checks, check)
	check.isForTenant, check.startTime = isForTenant, p.Now()
	check.timer = p.Schedule(possessionTimeout, func() { p.finishCheck(check) })
	p.finishCompleteCheck(check)
	return nil
}

// challengeConnectedMember includes an operator in the checks that started without its link, as after a restart.
func (p *checker) challengeConnectedMember(event machine.ReachabilityChanged) {
	for _, check := range p.checks {
		member := state.FindMember(check.session.Members, event.Operator)
		if event.State == liveness.Online && member != 0 && check.unreached.Contains(member) {
			check.unreached.Remove(member)
			check.awaited.Add(member)
			p.Send(p.GetView().GetRegistry().Operators[event.Operator].SigningKey, check.challenge)
		}
	}
}

// finishCompleteCheck ends a check before its timeout, unless a member could still respond, or connect and supply a
// proof that the threshold lacks.
func (p *checker) finishCompleteCheck(check *possessionCheck) {
	if check.pendingCount == 0 && check.awaited == 0 && (check.unreached == 0 || p.isProved(check)) {
		p.finishCheck(check)
	}
}

// findCheck returns the running check with nonce, or nil.
func (p *checker) findCheck(nonce protocol.Digest) *possessionCheck {
	for _, check := range p.checks {
		if check.challenge.Nonce == nonce {
			return check
		}
	}
	return nil
}

func (c *possessionCheck) removeAwaited(member protocol.Index) {
	c.awaited.Remove(member)
	c.unreached.Remove(member)
}

func (c *possessionCheck) addProof(member protocol.Index, proof *message.PossessionProof) {
	c.result.Proved.Add(member)
	c.result.Proofs[member] = proof
}

// handleProof verifies the first response of each challenged member.
func (p *checker) handleProof(from machine.Peer, proof *message.PossessionProof) {
	p.proofTimes[from.Operator.ID] = p.Now()
	check := p.findCheck(proof.Nonce)
	if check == nil {
		return
	}
	member := state.FindMember(check.session.Members, from.Operator.ID)
	if member == 0 || !check.awaited.Contains(member) {
		return
	}
	check.removeAwaited(member)
	p.verifyProof(check, member, proof, func(isValid bool) {
		if isValid {
			check.addProof(member, proof)
		} else {
			check.result.Failed.Add(member)
		}
	})
}

func (p *checker) verifyProof(
	check *possessionCheck, member protocol.Index, proof *message.PossessionProof, done func(isValid bool),
) {
	check.pendingCount++
	var isValid bool
	p.Offload(func() { isValid = check.challenge.VerifyProof(check.group, check.commitments, member, proof) }, func() {
		wasProved := p.isProved(check)
		if done(isValid); p.isProved(check) != wasProved {
			p.onProgress()
		}
		check.pendingCount--
		p.finishCompleteCheck(check)
	})
}

func (p *checker) finishCheck(check *possessionCheck) {
	index := slices.Index(p.checks, check)
	if index < 0 {
		return
	}
	p.checks = slices.Delete(p.checks, index, index+1)
	check.timer.Stop()
	p.RecordMetric(possessionChecksMetric, 1)
	// Holders erase a superseded share, so only a check of the current generation says anything about them.
	if vault, err := p.GetView().GetVault(check.session.VaultHash); err != nil {
		p.onReadError(err)
	} else if vault.IsIssued() && vault.GetCurrentGeneration().OpenIndex == check.session.OpenIndex &&
		vault.CheckNotClosed() == nil {
		p.onResult(check, p.recordResults(check))
	}
	check.result.IsBacklogged = !p.isProved(check) &&
		check.result.Proved.Count()+check.pendingCount+p.listBusyMembers(check).Count() >= int(p.Genesis.Threshold)
	if check.done != nil {
		p.Defer(func() {
			result := check.result
			result.Proofs = maps.Clone(result.Proofs) // A verification can still end, and add a proof.
			check.done(result, nil)
		})
	}
	p.onProgress()
}

func (p *checker) cancelChecks() {
	checks := p.checks
	p.checks = nil
	for _, check := range checks {
		check.timer.Stop()
		if check.done != nil {
			p.Defer(func() { check.done(machine.CheckResult{}, refusal.ErrNotLeader) })
		}
	}
}
