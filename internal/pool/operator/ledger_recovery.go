package operator

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	recoveryStateKey = "Recoveries"
	// extensionRetryInterval separates the requests for a proof that a restored ledger extends the pinned checkpoint.
	extensionRetryInterval = time.Second
)

// ErrNotHalted is returned by ResetCheckpoint for an operator that follows its ledger.
var ErrNotHalted = errors.New("this operator has seen neither a fork nor a recovery that has lost its checkpoint, so " +
	"it needs no reset")

// recoveryState holds the certified recoveries of the referee. One without a loss changes only the witness's term.
type recoveryState struct {
	// latest has the highest term of all, or is nil.
	latest *record.CertifiedEntry
	// loss is the last resort of the highest term, or nil. The operator halts until it follows that.
	loss *record.CertifiedEntry
	// staleEpoch is the highest epoch in the key file when the operator learned of loss. A rotation of the pool that the
	// ledger has lost may have replaced its secret, so the operator does not register it again.
	staleEpoch uint32
	// fencedLossTerm is the term of the latest last resort whose fence has preceded its certified record, or 0.
	fencedLossTerm uint64

	// lossTerm is that of loss, or 0. It and lastResort are derived, and not stored.
	lossTerm   uint64
	lastResort signing.LastResort
	timer      eventloop.Timer
	// switchCount counts the halts that have ended since the start of the process.
	switchCount int
}

// Transcode implements wire.Value.
func (s *recoveryState) Transcode(c *wire.Codec) {
	c.Version(record.FormatVersion)
	wire.Optional(c, &s.latest)
	wire.Optional(c, &s.loss)
	wire.Uint(c, &s.staleEpoch)
	if c.HasSuffix(s.fencedLossTerm > 0) {
		wire.Uint(c, &s.fencedLossTerm)
	}
}

// decodeRecovery returns the action of a verified entry, and its term. Both are zero if entry is nil.
func decodeRecovery(entry *record.CertifiedEntry) (action record.Action, term uint64) {
	var decoded record.Record
	if entry == nil || wire.Decode(entry.Entry, &decoded) != nil {
		return nil, 0
	}
	return decoded.Body.(*record.SignedAction).Action, record.GetRecovery(decoded.Body).RestartTerm
}

// loadRecoveries requires the witness and the retention's progress.
func (n *Node) loadRecoveries() error {
	if _, err := n.readRow(recoveryStateKey, &n.recoveries); err != nil {
		return err
	}
	if loss := n.recoveries.loss; loss != nil { // Release 0.5.0 has copied the record without its retirements.
		action, _ := decodeRecovery(loss)
		n.retention.addRemoval(&record.SignedAction{Action: action}, loss.Index)
	}
	n.applyRecoveries()
	return nil
}

// handleRecovery stores a certified recovery. It checks the administrators' signatures too, so that three replicas
// alone can neither roll the operator back nor fence its witness.
func (n *Node) handleRecovery(entry *record.CertifiedEntry, signed *record.SignedAction) {
	recovery, state := record.GetRecovery(signed), &n.recoveries
	_, latestTerm := decodeRecovery(state.latest)
	isLatest, isNewLoss := recovery.RestartTerm > latestTerm, recovery.AcceptsLoss && recovery.RestartTerm > state.lossTerm
	if !isLatest && !isNewLoss || n.options.Authority.GetAuthority().VerifyHistorical(func(a *protocol.Authority) error {
		return a.VerifyAdministratorQuorum(signed.ComputeDigest(n.options.Genesis.ClusterID), signed.Approvals)
	}) != nil {
		return
	}
	if isLatest {
		state.latest = entry
	}
	if isNewLoss {
		state.loss = entry
		n.signer.DiscardRuns()
	}
	if isNewLoss && recovery.RestartTerm > n.retention.restartTerm {
		clear(n.erasure.statuses[:])
	}
	if isNewLoss && recovery.RestartTerm > n.retention.restartTerm && n.shares.GetProgress().PinnedSize > 0 {
		state.staleEpoch = n.epochs.getLatestEpoch()
		n.logger.Warn("the administrators have accepted a loss of ledger entries", "ledger_size", recovery.Size)
	}
	if n.writeRow(recoveryStateKey, state) {
		n.applyRecoveries()
	}
}

// handleFence stops signatures at the fence of a last resort, which precedes its certification by segment.LeaseWait.
func (n *Node) handleFence(fence *record.SignedAction) {
	if recovery := record.GetLossyRecovery(fence); recovery == nil || recovery.RestartTerm <= n.GetLastResortTerm() {
		return
	}
	if term, err := segment.VerifyFence(n.options.Authority, fence); err == nil {
		n.recoveries.fencedLossTerm = term
		n.recoveries.updateLastResort()
		n.signer.DiscardRuns()
		n.writeRow(recoveryStateKey, &n.recoveries)
	}
}

func (s *recoveryState) updateLastResort() {
	_, latestTerm := decodeRecovery(s.latest)
	s.lastResort.IsAwaitingRecord = s.fencedLossTerm > latestTerm
	if decoded := new(record.Record); s.loss != nil && wire.Decode(s.loss.Entry, decoded) == nil {
		s.lastResort.Index, s.lastResort.Time = s.loss.Index, decoded.Time
	}
}

func (n *Node) applyRecoveries() {
	state := &n.recoveries
	// The recoveries of earlier protocol versions precede every segment.
	if action, _ := decodeRecovery(state.latest); action != nil {
		if recovery, isWitnessed := action.(*record.RecoverLedger); isWitnessed {
			n.witness.RaiseTerm(recovery.RestartTerm)
		}
	}
	state.updateLastResort()
	if _, state.lossTerm = decodeRecovery(state.loss); n.isLossPending() {
		n.link.RequireRecovery(state.lossTerm)
		n.link.SuspendHeartbeats(true)
		n.stream.pauseStream()
		n.scheduleForkNotice()
		n.requestExtensionProof()
	}
	if n.isLossPending() { // A replacement before the reset must outrank the lost links.
		n.links.reportAllLinks()
	}
}

// GetLastResortTerm returns the term of the latest last resort whose fence or record has arrived, or 0.
func (n *Node) GetLastResortTerm() uint64 {
	return max(n.recoveries.lossTerm, n.recoveries.fencedLossTerm)
}

// isLossPending reports whether the operator has halted at a last resort.
func (n *Node) isLossPending() bool { return n.recoveries.lossTerm > n.retention.restartTerm }

// getLossRange returns the pinned checkpoint and that of the last resort, in ascending order. The pinned one is the
// larger if the stream has read the restored ledger before its record arrived.
func (n *Node) getLossRange() (older, newer *record.Checkpoint) {
	older, newer = new(n.stream.getPin().Checkpoint), &n.recoveries.loss.Checkpoint
	if older.Size > newer.Size {
		return newer, older
	}
	return older, newer
}

func (n *Node) requestExtensionProof() {
	eventloop.StopTimer(n.recoveries.timer)
	older, newer := n.getLossRange()
	if older.Size == 0 || older.Size == newer.Size && older.Root == newer.Root {
		n.resumeAfterLoss()
		return
	}
	n.sendToReplicas(&message.ConsistencyRequest{OldSize: older.Size, NewSize: newer.Size})
	n.recoveries.timer = n.loop.Schedule(extensionRetryInterval, n.requestExtensionProof)
}

func (n *Node) handleExtensionProof(proof *message.ConsistencyProof) {
	if !n.isLossPending() {
		return
	}
	if older, newer := n.getLossRange(); newer.VerifyConsistency(older, proof.Proof) == nil {
		n.resumeAfterLoss()
	}
}

// resumeAfterLoss follows a restored ledger that holds everything that the operator has stored.
func (n *Node) resumeAfterLoss() {
	isStored := true
	if loss := &n.recoveries.loss.Checkpoint; loss.Size > n.shares.GetProgress().PinnedSize {
		isStored = n.updateShares(func(t *sharestore.Transaction) error {
			n.stream.pinCheckpoint(t, loss)
			return nil
		})
	}
	if isStored {
		n.followRestoredLedger()
	}
}

// ResetCheckpoint makes a halted operator follow the ledger of the last resort or, after a fork without one, the ledger
// that it reads next. It derives all shares again, and keeps those that this ledger lacks as unrecorded shares.
func (n *Node) ResetCheckpoint() error {
	if n.checkBranch() == nil {
		return ErrNotHalted
	}
	pin, branchIndex := new(record.Checkpoint), uint64(math.MaxUint64)
	if n.isLossPending() {
		pin, branchIndex = &n.recoveries.loss.Checkpoint, n.recoveries.loss.Index
	}
	n.logger.Warn("resetting the pinned checkpoint", "ledger_size", pin.Size)
	n.stream.pauseStream()
	if err := n.shares.SwitchBranch(branchIndex, func(t *sharestore.Transaction) {
		n.stream.audit.forgetAfter(0)
		n.stream.pinCheckpoint(t, pin)
	}); err != nil {
		n.stopOnError(fmt.Errorf("reset the share store: %w", err))
		return n.failure
	}
	n.member.DiscardLateHeaders(branchIndex)
	n.followRestoredLedger()
	return n.failure
}

// followRestoredLedger ends the halt, and drops or repeats whatever rests on records that the ledger may have lost.
func (n *Node) followRestoredLedger() {
	eventloop.StopTimer(n.recoveries.timer)
	n.recoveries.switchCount++
	var erasure erasureState
	if n.isLossPending() { // These statuses have arrived since the loss, and replicas repeat them only once a minute.
		erasure.statuses = n.erasure.statuses
	}
	n.retention.restartCopy(max(n.retention.restartTerm, n.recoveries.lossTerm))
	n.resolveFork()
	n.erasure = erasure
	n.outbox.resubmitSettled()
	n.links.reportAllLinks()
	n.link.SuspendHeartbeats(false)
	clear(n.stream.refusals[:])
	n.stream.rewindStream(func(*sharestore.Transaction) {})
}
