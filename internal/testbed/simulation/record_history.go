package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxReturnDelay is how long draws may skip an operator that answers every replica.
const maxReturnDelay = 4 * time.Second

// recordHistory holds what justifies later records and erasures.
type recordHistory struct {
	// redrawRequests holds the digests that tenants have signed, and redrawnKeys the public keys of those in the ledger.
	redrawRequests map[protocol.Digest]bool
	redrawnKeys    map[string]bool
	// chosenSessions holds those whose draws skipped an operator that had answered for over maxReturnDelay.
	chosenSessions map[protocol.SessionID][]chosenDraw
	retiredEpochs  map[operatorEpoch]bool
	// registeredEpochs and finallyErasedOperators cover every branch of the ledger, as retiredEpochs does.
	registeredEpochs       map[operatorEpoch]bool
	finallyErasedOperators map[signature.PublicKey]bool
	// abandonedEpochs holds those that no restorable branch has registered, and that a recorded erasure covers.
	abandonedEpochs map[operatorEpoch]bool
	// rotatedEpochs holds each operator's latest secret, registered or not, before the latest rotation of the pool.
	rotatedEpochs map[signature.PublicKey]uint32
	sessions      map[string]*sessionHistory
	vaultHashKey  protocol.Secret
}

type chosenDraw struct {
	openTime time.Duration
	skipped  *node
}

type operatorEpoch struct {
	operator signature.PublicKey
	epoch    uint32
}

func newRecordHistory(vaultHashKey protocol.Secret) recordHistory {
	return recordHistory{redrawRequests: make(map[protocol.Digest]bool), redrawnKeys: make(map[string]bool),
		chosenSessions: make(map[protocol.SessionID][]chosenDraw), retiredEpochs: make(map[operatorEpoch]bool),
		registeredEpochs: make(map[operatorEpoch]bool), finallyErasedOperators: make(map[signature.PublicKey]bool),
		abandonedEpochs: make(map[operatorEpoch]bool), rotatedEpochs: make(map[signature.PublicKey]uint32),
		sessions: make(map[string]*sessionHistory), vaultHashKey: vaultHashKey}
}

// monitorReturns updates each operator's returnTime. For a cheater, the delay starts
// only once every replica shows the operator offline.
func (s *simulation) monitorReturns() {
	now := s.clock.Now()
	for _, n := range s.operators {
		if s.isRecovering || s.failsProbes(n) || !s.areLinksHealthy(n, s.referees, now-monitorInterval) ||
			slices.ContainsFunc(s.referees, func(replica *node) bool {
				p := replica.process
				return p.referee.GetLeadership().Leader == 0 || n.isCheater && !isShownOffline(p.getView(), n)
			}) {
			n.returnTime = now
		}
	}
}

// checkObservation requires that an honest replica calls no honest operator absent that it could reach.
func (s *simulation) checkObservation(replica *node, observation *record.Observation) error {
	view := replica.process.getView()
	for _, absence := range observation.Absences {
		operator := view.Registry.Operators[absence.Operator]
		n := s.findOperator(operator.SigningKey)
		if !n.isCheater && !operator.IsRemoved() && !s.isRecovering &&
			s.areLinksHealthy(n, []*node{replica}, s.clock.Now()-maxReturnDelay) {
			return fmt.Errorf("%s observed %s as %v, which it has reached for over %v", replica.name, n.name,
				absence.Availability, maxReturnDelay)
		}
	}
	return nil
}

func isShownOffline(view *ledger.View, n *node) bool {
	operator := view.Registry.FindOperatorByKey(n.key)
	return operator != nil && operator.Availability == record.AvailabilityOffline
}

// readAvailabilityAt returns what the draw at index saw of operator. One batch can hold a draw and later transitions.
func readAvailabilityAt(view *ledger.View, operator *state.Operator, index uint64) record.Availability {
	if operator.AvailabilityIndex < index {
		return operator.Availability
	}
	availability := record.AvailabilityOnline
	for earlierIndex := range index {
		var transitions []record.Transition
		switch body := protocoltest.Require(view.GetRecord(earlierIndex)).Body.(type) {
		case *record.SetAvailability:
			transitions = body.Transitions
		case *record.SetObservedAvailability:
			transitions = body.Transitions
		}
		for _, transition := range transitions {
			if transition.Operator == operator.ID {
				availability = transition.Availability
			}
		}
	}
	return availability
}

// checkRecord checks a new ledger entry against what the run has really done, without the ledger's own rules.
func (s *simulation) checkRecord(view *ledger.View, index uint64) error {
	entry := protocoltest.Require(view.GetRecord(index))
	switch body := entry.Body.(type) {
	case *record.Open:
		return s.checkOpen(view, index, body)
	case *record.Issue:
		session := protocoltest.Require(view.FindSession(body.SessionID))
		if err := s.checkChosenDraw(body); err != nil {
			return err
		}
		if session.Generation == 0 {
			if err := s.checkNewKey(protocoltest.Require(view.GetVault(session.VaultHash)).Owner, &body.Key); err != nil {
				return err
			}
		}
		descriptor := protocoltest.Require(view.GetDescriptor(session))
		return errors.Join(s.checkQualifiedDealers(descriptor, &body.Key, entry.Time),
			protocoltest.Require(protocol.NewSession(descriptor)).VerifyKeyRecord(&body.Key,
				view.GetAuthorityAt(session.OpenIndex).VRFKey))
	case *record.RegisterEpoch:
		s.registeredEpochs[operatorEpoch{view.Registry.Operators[body.Operator].SigningKey, body.Keys.Epoch}] = true
	case *record.EraseEpoch:
		if body.Epoch == record.FinalEpoch {
			s.finallyErasedOperators[body.SigningKey] = true
		}
		s.markAbandonedEpochs(view, body)
	case *record.RetireEpoch:
		s.retiredEpochs[operatorEpoch{view.Registry.Operators[body.Operator].SigningKey, body.Epoch}] = true
	case *record.Backup:
		if !s.backups.markRecorded(body.Size, body.Root) {
			return fmt.Errorf("no backup of %d entries was taken", body.Size)
		}
	case *record.Prune:
		return s.checkPrune(view, body)
	case *record.RequestRedraw:
		s.redrawnKeys[string(body.PublicKey)] = true
		if !s.redrawRequests[body.ComputeDigest(s.genesis.ClusterID)] {
			return fmt.Errorf("no tenant requested a new committee for key %x", body.PublicKey)
		}
	}
	return errors.Join(s.checkOperatorStates(view), s.checkWitnessCount(view, index))
}

// checkChosenDraw accepts a key from such a draw only if an honest verifier has since lost its link to each skipped
// operator. A verifier that has restarted or was starved judges the draw by what it finds then.
func (s *simulation) checkChosenDraw(issue *record.Issue) error {
	for _, draw := range s.chosenSessions[issue.SessionID] {
		if !slices.ContainsFunc(issue.Verifications, func(verification protocol.Approval) bool {
			verifier := s.referees[verification.Signer]
			return !verifier.isCheater && !s.areLinksHealthy(draw.skipped, []*node{verifier}, draw.openTime)
		}) {
			return fmt.Errorf("the draw of session %s skipped %s, which had answered for over %v", issue.SessionID,
				draw.skipped.name, maxReturnDelay)
		}
	}
	return nil
}

func (s *simulation) checkOpen(view *ledger.View, index uint64, open *record.Open) error {
	session, owner := protocoltest.Require(view.GetSession(index)),
		protocoltest.Require(view.GetVault(open.VaultHash)).Owner
	s.getSessionHistory(protocoltest.Require(view.GetDescriptor(session)).ComputeContext().String())
	salt := protocol.DeriveVaultSalt(s.vaultHashKey, owner.Tenant, owner.VaultID)
	if open.VaultHash != protocol.ComputeTenantVaultHash(salt, owner.Tenant, owner.VaultID) &&
		open.VaultHash != protocol.ComputeVaultHash(salt, owner.VaultID) {
		return fmt.Errorf("vault %v has the hash of another vault", owner)
	}
	if err := open.VerifyDraw(view.GetAuthorityAt(index)); err != nil {
		return err
	}
	if open.Generation == 0 {
		for _, operator := range view.Registry.Operators {
			n := s.findOperator(operator.SigningKey)
			if s.clock.Now() > n.returnTime+maxReturnDelay && operator.IsDrawable() &&
				readAvailabilityAt(view, operator, index) == record.AvailabilityOffline {
				s.chosenSessions[session.ID] = append(s.chosenSessions[session.ID], chosenDraw{s.clock.Now(), n})
			}
		}
		return nil
	}
	previous := protocoltest.Require(view.GetKey(session.Previous))
	for offset, member := range previous.Session.Members {
		n := s.findOperator(previous.Descriptor.Members[offset].SigningKey)
		if session.Members[offset].Operator != member.Operator && !n.isCheater && !n.isRetiring &&
			!n.mayBeLost(index) && !s.redrawnKeys[string(previous.Record.PublicKey)] {
			return fmt.Errorf("a reshare of vault %v replaces %s without its tenant's request", owner, n.name)
		}
	}
	return nil
}

// checkErasure requires that the ledger has retired each epoch that an operator erases. An epoch that no branch
// has registered cannot be retired, and has no share. It needs the final erasure of its operator.
// Nor can one of abandonedEpochs be retired.
func (s *simulation) checkErasure(n *node, before, after *identity.KeyFile) error {
	s.monitorReferees()
	for _, epoch := range before.Epochs {
		if slices.Contains(after.Epochs, epoch) {
			continue
		}
		s.result.Erasures++
		erased := operatorEpoch{n.key, epoch.Epoch}
		if !s.retiredEpochs[erased] && !s.abandonedEpochs[erased] &&
			(s.registeredEpochs[erased] || !s.finallyErasedOperators[n.key]) {
			return fmt.Errorf("%s erased the secret of epoch %d, which the ledger has not retired", n.name, epoch.Epoch)
		}
	}
	return nil
}

// markAbandonedEpochs finds the epochs that erasure covers, and that the recorded backup of view has skipped. No
// branch that registered one extends that backup, so none can be restored.
func (s *simulation) markAbandonedEpochs(view *ledger.View, erasure *record.EraseEpoch) {
	for _, stored := range s.findOperator(erasure.SigningKey).readKeyFile().Epochs {
		if id := (operatorEpoch{erasure.SigningKey, stored.Epoch}); id.epoch <= erasure.Epoch && !s.retiredEpochs[id] &&
			isEpochSkipped(view, s.backups.latestRecorded, id) {
			s.abandonedEpochs[id] = true
		}
	}
}

// isEpochSkipped reports whether recorded is a prefix of view that lacks id, and after which no branch can register it.
// That prefix registers a later epoch, or retires the last epoch of an operator that has been removed. For one that has
// no epoch in view, it suffices that the prefix has the latest recovery, which no lost branch extends.
func isEpochSkipped(view *ledger.View, recorded *backup, id operatorEpoch) bool {
	operator := view.Registry.FindOperatorByKey(id.operator)
	if recorded == nil || !hasPrefix(view, recorded.size, recorded.root) {
		return false
	}
	var lastEpoch uint32
	for index := range recorded.size {
		switch body := protocoltest.Require(view.GetRecord(index)).Body.(type) {
		case *record.RegisterEpoch:
			if body.Operator != operator.ID {
				continue
			}
			if lastEpoch = body.Keys.Epoch; lastEpoch >= id.epoch {
				return lastEpoch > id.epoch
			}
		case *record.RetireEpoch:
			if body.Operator == operator.ID && body.Epoch == lastEpoch {
				return operator.IsRemoved()
			}
		}
	}
	recoveryIndex := view.GetLatestRecovery().Index
	return lastEpoch == 0 && operator.IsRemoved() && recoveryIndex > 0 && recorded.size > recoveryIndex &&
		!hasRegistration(view, operator.ID, recorded.size)
}

// hasRegistration reports whether an entry of view from startIndex registers an epoch of operator.
func hasRegistration(view *ledger.View, operator protocol.OperatorID, startIndex uint64) bool {
	for index := startIndex; index < view.Size; index++ {
		body, isRegistration := protocoltest.Require(view.GetRecord(index)).Body.(*record.RegisterEpoch)
		if isRegistration && body.Operator == operator {
			return true
		}
	}
	return false
}
