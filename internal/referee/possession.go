package referee

import (
	"encoding/binary"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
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

// A check's requester is a tenant's name or one of these, which are not valid names.
const (
	samplingRequester = "/sampling"
	recoveryRequester = "/recovery"
)

// CheckResult is the result of a possession check of one generation.
type CheckResult struct {
	Generation uint32
	// Proved lists the members with a valid proof, and Failed those that responded without one.
	Proved, Failed protocol.IndexSet
}

// possessionState is what the checks of this term have shown about one operator.
type possessionState struct {
	// hasFailed keeps the operator lost, and isProven allows a lost operator to be online again.
	hasFailed, isProven bool
	silenceCount        int
	// failedIndex is the issue index of the generation for which the operator failed, or 0.
	failedIndex   uint64
	nextProbeTime time.Duration
}

// possessionChecker challenges holders: for clients, for random keys, and to readmit lost operators.
type possessionChecker struct {
	*leader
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
	result       CheckResult
	timer        eventloop.Timer
	// done is nil for a background check.
	done func(CheckResult, error)
}

func newPossessionChecker(l *leader) *possessionChecker {
	return &possessionChecker{leader: l, nextSampleTime: l.loop.Now() + l.settings.SampleInterval}
}

// CheckKey has the reachable members of the vault's current committee prove possession against a fresh challenge.
func (n *Node) CheckKey(owner ledger.Owner, done func(CheckResult, error)) {
	if n.leader == nil {
		done(CheckResult{}, apiserver.ErrNotLeader)
		return
	}
	p := n.leader.possession
	vault, err := n.getView().GetVault(n.computeVaultHash(owner))
	switch {
	case err != nil:
		n.stopOnError(err)
	case !vault.IsIssued():
		err = newRefusal(keyforgev1.Reason_REASON_NOT_FOUND, 0, "the vault has no key")
	case !p.hasCapacity(owner.Tenant):
		err = newRefusal(keyforgev1.Reason_REASON_OVERLOADED, unavailableRetryDelay, "%d possession checks of this tenant are running, which is the limit", maxCheckCount)
	default:
		err = p.startCheck(owner.Tenant, vault.GetCurrentGeneration(), func(protocol.OperatorID) bool { return true }, done)
	}
	if err != nil {
		done(CheckResult{}, err)
	}
}

func (p *possessionChecker) hasCapacity(requester string) bool {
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
	check := &possessionCheck{session: session, result: CheckResult{Generation: session.Generation},
		challenge: &message.PossessionChallenge{SessionID: session.ID, PublicKey: record.PublicKey}}
	if check.group, err = group.Get(session.Curve); err != nil {
		return nil, err
	}
	check.commitments, err = vss.DecodeCommitments(check.group, record.Commitments, int(view.Genesis.Threshold))
	return check, err
}

// startCheck challenges the selected members of a generation. After an error it does not call done.
func (p *possessionChecker) startCheck(requester string, generation ledger.Generation, isSelected func(protocol.OperatorID) bool, done func(CheckResult, error)) error {
	check, err := loadCheck(p.getView(), generation)
	if err == nil {
		err = p.readRandom(check.challenge.Nonce[:])
	}
	if err != nil {
		p.stopOnError(err)
		return err
	}
	for index, member := range check.session.Members {
		if operator := p.pool.registry.Operators[member.Operator]; isSelected(operator.ID) && !operator.IsRemoved() && p.pool.detector.GetState(operator.ID) != liveness.Offline {
			check.awaited.Add(protocol.Index(index + 1))
			p.sendMessage(operator.SigningKey, check.challenge)
		}
	}
	check.requester, check.done, p.checks = requester, done, append(p.checks, check)
	check.timer = p.loop.Schedule(possessionTimeout, func() { p.finishCheck(check) })
	if check.awaited == 0 {
		p.finishCheck(check)
	}
	return nil
}

// findMember returns the index of an operator in committee, or 0.
func findMember(committee []record.EpochID, operator protocol.OperatorID) protocol.Index {
	return protocol.Index(slices.IndexFunc(committee, func(member record.EpochID) bool { return member.Operator == operator }) + 1)
}

// handleProof verifies the first response of each challenged member.
func (p *possessionChecker) handleProof(operator protocol.OperatorID, proof *message.PossessionProof) {
	index := slices.IndexFunc(p.checks, func(check *possessionCheck) bool { return check.challenge.Nonce == proof.Nonce })
	if index < 0 {
		return
	}
	check := p.checks[index]
	member := findMember(check.session.Members, operator)
	if member == 0 || !check.awaited.Contains(member) {
		return
	}
	check.awaited.Remove(member)
	check.pendingCount++
	var isValid bool
	p.loop.Offload(func() { isValid = check.challenge.VerifyProof(check.group, check.commitments, member, proof) }, func() {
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

func (p *possessionChecker) finishCheck(check *possessionCheck) {
	index := slices.Index(p.checks, check)
	if index < 0 {
		return
	}
	p.checks = slices.Delete(p.checks, index, index+1)
	check.timer.Stop()
	p.counters.PossessionChecks++
	// Holders erase a superseded share, so only a check of the current generation says anything about them.
	if vault, err := p.getView().GetVault(check.session.VaultHash); err != nil {
		p.stopOnError(err)
	} else if vault.GetCurrentGeneration().OpenIndex == check.session.OpenIndex {
		p.recordResults(check)
	}
	if check.done != nil {
		check.done(check.result, nil)
	}
}

func (p *possessionChecker) recordResults(check *possessionCheck) {
	// Silence counts only if most members answered, which rules out the leader's own links and overload.
	isSilenceCounted := check.done == nil && check.result.Proved.Count() >= int(p.genesis.Threshold)
	for sliceIndex, member := range check.session.Members {
		index, state := protocol.Index(sliceIndex+1), &p.pool.operators[member.Operator].possession
		hasFailed := check.result.Failed.Contains(index)
		switch {
		case check.result.Proved.Contains(index):
			if state.silenceCount = 0; !state.hasFailed || state.failedIndex == check.session.CloseIndex || state.failedIndex == 0 {
				state.hasFailed, state.isProven, state.failedIndex = false, true, 0
			}
		case isSilenceCounted && check.awaited.Contains(index) && p.pool.isReachable(member.Operator):
			state.silenceCount++
			hasFailed = state.silenceCount >= maxSilenceCount
		}
		if hasFailed {
			p.counters.PossessionFailures++
			if !state.hasFailed {
				p.logger.Warn("an operator failed a possession check", "operator", p.pool.registry.Operators[member.Operator].Name, "session", check.session.ID)
			}
			state.hasFailed, state.isProven, state.failedIndex = true, false, check.session.CloseIndex
		}
	}
}

func (p *possessionChecker) cancelChecks() {
	checks := p.checks
	p.checks = nil
	for _, check := range checks {
		if check.timer.Stop(); check.done != nil {
			check.done(CheckResult{}, apiserver.ErrNotLeader)
		}
	}
}

// sampleKeys checks a random key once per interval, and challenges the lost operators that are reachable again.
func (p *possessionChecker) sampleKeys() {
	now := p.loop.Now()
	if now >= p.nextSampleTime {
		p.nextSampleTime = now + p.settings.SampleInterval
		p.checkRandomKey()
	}
	probeCount := 0
	for _, operator := range p.pool.registry.Operators {
		if operator.Availability != record.AvailabilityLost || operator.IsRemoved() || !p.pool.isReachable(operator.ID) {
			continue
		}
		state := &p.pool.operators[operator.ID].possession
		if !slices.ContainsFunc(operator.Epochs, func(epoch *ledger.Epoch) bool { return epoch.GetKeyCount() > 0 }) {
			*state = possessionState{isProven: true}
		} else if !state.isProven && now >= state.nextProbeTime && probeCount < maxProbeCount {
			probeCount++
			state.nextProbeTime = now + max(p.settings.SampleInterval, possessionTimeout)
			p.probeOperator(operator.ID, state)
		}
	}
}

func (p *possessionChecker) checkRandomKey() {
	var start protocol.Digest
	if err := p.readRandom(start[:]); err != nil {
		p.stopOnError(err)
		return
	}
	var vault *ledger.Vault
	p.offloadRead(func(view *ledger.View) (err error) {
		vault, err = view.FindNextVault(start)
		return err
	}, func() {
		if vault != nil && p.hasCapacity(samplingRequester) {
			_ = p.startCheck(samplingRequester, vault.GetCurrentGeneration(), func(protocol.OperatorID) bool { return true }, nil) // An error has stopped the node.
		}
	})
}

// probeOperator challenges a lost operator for the generation that it failed, or else for another one that it holds.
func (p *possessionChecker) probeOperator(operator protocol.OperatorID, state *possessionState) {
	startIndex := state.failedIndex
	if startIndex == 0 {
		var random [8]byte
		if err := p.readRandom(random[:]); err != nil {
			p.stopOnError(err)
			return
		}
		startIndex = binary.BigEndian.Uint64(random[:]) % p.getView().Size
	}
	var found *ledger.ClosedSession
	p.offloadRead(func(view *ledger.View) (err error) {
		found, err = findCurrentKey(view, startIndex, operator)
		return err
	}, func() {
		if state.failedIndex == startIndex && (found == nil || found.CloseIndex != startIndex) {
			state.failedIndex = 0 // That generation is superseded, so any other one decides.
		}
		if found != nil && p.hasCapacity(samplingRequester) {
			isSelected := func(id protocol.OperatorID) bool { return id == operator }
			_ = p.startCheck(samplingRequester, ledger.Generation{OpenIndex: found.OpenIndex, IssueIndex: found.CloseIndex}, isSelected, nil) // An error has stopped the node.
		}
	})
}

// findCurrentKey searches cyclically from index on, and returns nil if it finds no current generation that operator holds.
func findCurrentKey(view *ledger.View, index uint64, operator protocol.OperatorID) (found *ledger.ClosedSession, err error) {
	for pageCount := 0; pageCount < maxSearchPageCount && found == nil && err == nil; pageCount++ {
		index, err = view.ScanClosedSessions(index%view.Size, ledger.MaxScanRowCount, func(closed *ledger.ClosedSession) bool {
			if closed.IsCurrent() && findMember(closed.Members, operator) != 0 {
				found = closed
			}
			return found == nil
		})
	}
	return found, err
}
