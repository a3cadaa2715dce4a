// Package possession challenges holders: for clients, for random keys, and to readmit lost operators.
package possession

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
	"github.com/fuller-keyforge/keyforge/internal/vss"
)

const (
	possessionTimeout = 3 * time.Second
	// maxCheckCount limits the running checks of one requester.
	maxCheckCount = 32
	// maxSilenceCount is the number of background checks in a row that a reachable operator may leave unanswered.
	maxSilenceCount = 3
	// maxProbeCount limits the lost operators that one maintenance step challenges.
	maxProbeCount = 8
	// maxSearchPageCount bounds the search for a key to challenge, in pages of ledger.MaxScanRowCount closed sessions.
	maxSearchPageCount = 16
)

// samplingRequester is not a valid tenant name.
const samplingRequester = "/sampling"

var (
	possessionChecksMetric   = machine.NewMetric("referee_possession_checks_total", "Possession checks of keys.")
	possessionFailuresMetric = machine.NewMetric("referee_possession_failures_total",
		"Holders that answered a possession check without a valid proof.")
)

// operatorState is what the checks of this term have shown about one operator.
type operatorState struct {
	status       machine.PossessionStatus
	silenceCount int
	// failedIndex is the issue index of the generation for which the operator failed, or 0.
	failedIndex   uint64
	nextProbeTime time.Duration
}

type checker struct {
	*machine.Context
	reachability machine.Reachability
	operators    map[protocol.OperatorID]*operatorState
	// checks is in order of their start.
	checks         []*possessionCheck
	nextSampleTime time.Duration
}

type possessionCheck struct {
	requester   string
	challenge   *message.PossessionChallenge
	session     *ledger.Session
	group       group.Group
	commitments vss.Commitments
	// awaited lists the challenged members that have not responded.
	awaited      protocol.IndexSet
	pendingCount int
	result       machine.CheckResult
	timer        eventloop.Timer
	// done is nil for a background check.
	done func(machine.CheckResult, error)
}

// Start starts the leader's machine.
func Start(c *machine.Context) {
	p := &checker{Context: c, reachability: machine.TrackReachability(c),
		operators:      make(map[protocol.OperatorID]*operatorState),
		nextSampleTime: c.Now() + c.Settings.SampleInterval}
	machine.HandleEvent(c, p.handleRequest)
	machine.HandleEvent(c, p.sampleKeys)
	machine.HandleEvent(c, func(event machine.OperatorExpired) { p.setStatus(event.Operator, machine.PossessionUnknown) })
	machine.HandleMessage(c, machine.RoleOperator, p.handleProof)
	machine.HandleStop(c, p.cancelChecks)
}

func (p *checker) getState(operator protocol.OperatorID) *operatorState {
	if p.operators[operator] == nil {
		p.operators[operator] = new(operatorState)
	}
	return p.operators[operator]
}

func (p *checker) setStatus(operator protocol.OperatorID, status machine.PossessionStatus) {
	if state := p.getState(operator); state.status != status {
		state.status = status
		p.Publish(machine.PossessionChanged{Operator: operator, Status: status})
	}
}

func (p *checker) handleRequest(request machine.CheckRequested) {
	if err := p.startCheck(request); err != nil && request.Done != nil {
		p.Defer(func() { request.Done(machine.CheckResult{}, err) })
	}
}

func (p *checker) hasCapacity(requester string) bool {
	checkCount := 0
	for _, check := range p.checks {
		if check.requester == requester {
			checkCount++
		}
	}
	return checkCount < maxCheckCount
}

func loadCheck(view *ledger.View, generation ledger.Generation) (*possessionCheck, error) {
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
	check.commitments, err = vss.DecodeCommitments(check.group, record.Commitments, int(view.Genesis.Threshold))
	return check, err
}

// startCheck does not call request.Done after an error.
func (p *checker) startCheck(request machine.CheckRequested) error {
	if !p.hasCapacity(request.Requester) {
		return refusal.NewWithDelay(refusal.Overloaded, refusal.UnavailableRetryDelay,
			"%d possession checks of this tenant are running, which is the limit", maxCheckCount)
	}
	check, err := loadCheck(p.GetView(), request.Generation)
	if err == nil {
		err = p.ReadRandom(check.challenge.Nonce[:])
	}
	if err != nil {
		p.StopOnError(err)
		return err
	}
	for index, member := range check.session.Members {
		operator := p.GetView().Registry.Operators[member.Operator]
		isSelected := request.Operators == nil || slices.Contains(request.Operators, operator.ID)
		if isSelected && !operator.IsRemoved() && p.reachability[operator.ID] != liveness.Offline {
			check.awaited.Add(protocol.Index(index + 1))
			p.Send(operator.SigningKey, check.challenge)
		}
	}
	check.requester, check.done, p.checks = request.Requester, request.Done, append(p.checks, check)
	check.timer = p.Schedule(possessionTimeout, func() { p.finishCheck(check) })
	if check.awaited == 0 {
		p.finishCheck(check)
	}
	return nil
}

// handleProof verifies the first response of each challenged member.
func (p *checker) handleProof(from machine.Peer, proof *message.PossessionProof) {
	index := slices.IndexFunc(p.checks, func(check *possessionCheck) bool { return check.challenge.Nonce == proof.Nonce })
	if index < 0 {
		return
	}
	check := p.checks[index]
	member := ledger.FindMember(check.session.Members, from.Operator.ID)
	if member == 0 || !check.awaited.Contains(member) {
		return
	}
	check.awaited.Remove(member)
	check.pendingCount++
	var isValid bool
	p.Offload(func() { isValid = check.challenge.VerifyProof(check.group, check.commitments, member, proof) }, func() {
		if isValid {
			check.result.Proved.Add(member)
		} else {
			check.result.Failed.Add(member)
		}
		if check.pendingCount--; check.pendingCount == 0 && check.awaited == 0 {
			p.finishCheck(check)
		}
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
		p.StopOnError(err)
	} else if vault.GetCurrentGeneration().OpenIndex == check.session.OpenIndex {
		p.recordResults(check)
	}
	if check.done != nil {
		p.Defer(func() { check.done(check.result, nil) })
	}
}

func (p *checker) recordResults(check *possessionCheck) {
	// Silence counts only if most members answered, which rules out the leader's own links and overload.
	isSilenceCounted := check.done == nil && check.result.Proved.Count() >= int(p.Genesis.Threshold)
	for sliceIndex, member := range check.session.Members {
		index, state := protocol.Index(sliceIndex+1), p.getState(member.Operator)
		hasFailed := check.result.Failed.Contains(index)
		switch {
		case check.result.Proved.Contains(index):
			if state.silenceCount = 0; state.status != machine.PossessionFailed ||
				state.failedIndex == check.session.CloseIndex || state.failedIndex == 0 {
				state.failedIndex = 0
				p.setStatus(member.Operator, machine.PossessionProven)
			}
		case isSilenceCounted && check.awaited.Contains(index) && p.reachability[member.Operator] == liveness.Online:
			state.silenceCount++
			hasFailed = state.silenceCount >= maxSilenceCount
		}
		if hasFailed {
			p.RecordMetric(possessionFailuresMetric, 1)
			if state.status != machine.PossessionFailed {
				p.Logger.Warn("an operator failed a possession check", "operator",
					p.GetView().Registry.Operators[member.Operator].Name, "session", check.session.ID)
			}
			state.failedIndex = check.session.CloseIndex
			p.setStatus(member.Operator, machine.PossessionFailed)
		}
	}
}

func (p *checker) cancelChecks() {
	checks := p.checks
	p.checks = nil
	for _, check := range checks {
		if check.timer.Stop(); check.done != nil {
			p.Defer(func() { check.done(machine.CheckResult{}, refusal.ErrNotLeader) })
		}
	}
}
