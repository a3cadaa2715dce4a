package state

import (
	"bytes"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func prepareAdmit(view *View, a *record.Admit) (mutation, error) {
	if err := view.Registry.checkAdmission(&a.Admission); err != nil {
		return nil, err
	}
	if err := checkOperatorSpelling(view, &a.Admission.JoinRequest); err != nil {
		return nil, err
	}
	operator := newOperator(protocol.OperatorID(len(view.Registry.Operators)), &a.Admission)
	storeTicket, err := prepareTicket(view, a, operator)
	return func(t *transaction) {
		storeTicket(t)
		t.putOperator(operator)
	}, err
}

func prepareCompleteRetirement(view *View, r *record.CompleteRetirement) (mutation, error) {
	operator, err := view.Registry.requireOperator(r.Operator)
	switch {
	case err != nil:
		return nil, err
	case operator.Status != StatusRetiring:
		return nil, newRejection(ErrStale, "operator %s is %s, expected retiring", operator.Name, operator.Status)
	case !view.Rules.IgnoresScanSize && (view.HolderChangeIndex >= r.ScanSize || r.ScanSize > view.Size):
		return nil,
			newRejection(ErrStale, "the scan at ledger size %d does not reflect the change of live holders at index %d",
				r.ScanSize, view.HolderChangeIndex)
	}
	updated := *operator
	updated.Status = StatusRetired
	return func(t *transaction) { t.putOperator(&updated) }, nil
}

func prepareRegisterEpoch(view *View, r *record.RegisterEpoch) (mutation, error) {
	operator, err := view.Registry.requireOperator(r.Operator)
	if err != nil {
		return nil, err
	}
	existing, current := operator.FindEpoch(r.Keys.Epoch), operator.GetCurrentEpoch()
	switch {
	case existing != nil && bytes.Equal(wire.Encode(&existing.Keys), wire.Encode(&r.Keys)):
		return nil, newRejection(ErrAlreadyApplied, "operator %s has registered epoch %d", operator.Name, r.Keys.Epoch)
	case operator.IsRemoved():
		return nil, newRejection(ErrOperatorRemoved, "operator %s is %s", operator.Name, operator.Status)
	case current != nil && r.Keys.Epoch <= current.Keys.Epoch:
		return nil, newRejection(ErrStale, "epoch %d of operator %s is not after its current epoch %d", r.Keys.Epoch,
			operator.Name, current.Keys.Epoch)
	case len(operator.Epochs) >= MaxLiveEpochCount:
		return nil, newRejection(ErrEpochInUse, "operator %s has %d epochs that are not retired, which is the limit",
			operator.Name, len(operator.Epochs))
	}
	updateRotationProgress, err := prepareRotationProgress(view, r, operator)
	if err != nil {
		return nil, err
	}
	canonicalKeys, err := checkEpochKeys(r, view, operator)
	if err != nil {
		return nil, err
	}
	updated := *operator
	updated.Epochs = append(slices.Clip(operator.Epochs), &Epoch{Keys: cloneEpochKeys(r.Keys)})
	return func(t *transaction) {
		for _, key := range canonicalKeys {
			t.insertIndexRow(table.EpochKeys.NewKey(key), t.index)
		}
		t.writeRow(newEpochKey(record.EpochID{Operator: r.Operator, Epoch: r.Keys.Epoch}), &epochRow{RegisterEpoch: *r})
		updateRotationProgress(t)
		t.putOperator(&updated)
	}, nil
}

// checkEpochKeys returns the canonical encodings of the epoch's keys if they are valid and were never registered.
func checkEpochKeys(r *record.RegisterEpoch, view *View, operator *Operator) ([][]byte, error) {
	canonicalKeys, err := r.Keys.ListCanonicalKeys()
	if err == nil {
		err = r.Keys.Verify(view.Genesis.ClusterID, operator.SigningKey)
	}
	if err != nil {
		return nil, newRejection(ErrInvalid, "operator %s: %v", operator.Name, err)
	}
	for purpose, key := range canonicalKeys {
		isRegistered, err := view.HasEpochKey(key)
		if err != nil {
			return nil, err
		}
		if isRegistered || slices.ContainsFunc(canonicalKeys[:purpose], func(other []byte) bool {
			return bytes.Equal(key, other)
		}) {
			return nil, newRejection(ErrDuplicate, "key %d of epoch %d of operator %s is not new", purpose, r.Keys.Epoch,
				operator.Name)
		}
	}
	return canonicalKeys, nil
}

// cloneEpochKeys detaches keys from the buffer of the command, which the registry outlives.
func cloneEpochKeys(keys protocol.EpochKeys) protocol.EpochKeys {
	for purpose := range keys.Keys {
		keys.Keys[purpose], keys.Proofs[purpose] = bytes.Clone(keys.Keys[purpose]), bytes.Clone(keys.Proofs[purpose])
	}
	return keys
}

func prepareRetireEpoch(view *View, r *record.RetireEpoch) (mutation, error) {
	operator, err := view.Registry.requireOperator(r.Operator)
	if err != nil {
		return nil, err
	}
	if err := view.checkSessionCounts(); err != nil {
		return nil, err
	}
	// The dealers of an open reshare hold the current generation, so the key count covers them.
	epoch := operator.FindEpoch(r.Epoch)
	switch {
	case epoch == nil:
		return nil, newRejection(ErrUnknownTarget, "epoch %d of operator %s is retired or was never registered", r.Epoch,
			operator.Name)
	case epoch == operator.GetCurrentEpoch() && !operator.IsRemoved():
		return nil, newRejection(ErrEpochInUse, "epoch %d is the current epoch of operator %s; register a new one first",
			r.Epoch, operator.Name)
	case epoch.IsReferenced():
		return nil, newRejection(ErrEpochInUse, "%d keys and %d open sessions name epoch %d of operator %s",
			epoch.GetKeyCount(), epoch.GetSessionCount(), r.Epoch, operator.Name)
	}
	updated := *operator
	updated.Epochs = slices.DeleteFunc(slices.Clone(operator.Epochs), func(other *Epoch) bool { return other == epoch })
	return func(t *transaction) {
		t.writeRow(newEpochKey(r.EpochID), &epochRow{RegisterEpoch: record.RegisterEpoch{Operator: r.Operator,
			Keys: epoch.Keys}, isRetired: true})
		if view.Rules.ErasesEpochs {
			t.insertIndexRow(newRetirementKey(r.EpochID), t.index)
		}
		t.putOperator(&updated)
	}, nil
}

func prepareSetAvailability(view *View, s *record.SetAvailability, command *Command) (mutation, error) {
	hasEffect := false
	for _, transition := range s.Transitions {
		operator, err := view.Registry.requireOperator(transition.Operator)
		if err != nil {
			return nil, err
		}
		if transition.Availability > record.AvailabilityLost {
			return nil, newRejection(ErrInvalid, "availability of operator %s is %s", operator.Name, transition.Availability)
		}
		hasEffect = hasEffect || operator.Availability != transition.Availability
	}
	if !hasEffect {
		return nil, newRejection(ErrAlreadyApplied, "none of the %d transitions changes an availability", len(s.Transitions))
	}
	return func(t *transaction) {
		for _, transition := range s.Transitions {
			if updated := *t.view.Registry.Operators[transition.Operator]; updated.Availability != transition.Availability {
				updated.Availability, updated.AvailabilityIndex, updated.AvailabilityTime = transition.Availability, t.index,
					command.Time
				t.putOperator(&updated)
			}
		}
	}, nil
}

func prepareConvict(view *View, v *record.Convict, command *Command) (mutation, error) {
	descriptor := &v.Evidence.Descriptor
	if descriptor.ClusterID != view.Genesis.ClusterID || descriptor.Version > view.highestVersion {
		return nil,
			newRejection(ErrInvalid, "the evidence is for cluster %s and protocol version %d, which this ledger has not run",
				descriptor.ClusterID, descriptor.Version)
	}
	return prepareVerdict(view, v.Evidence.Judge, descriptor.SessionID, command)
}

func prepareVerdict(
	view *View, judgeEvidence func() (protocol.Verdict, error), sessionID protocol.SessionID, command *Command,
) (mutation, error) {
	judged, err := judgeEvidence()
	if err != nil {
		return nil, newRejection(ErrInvalid, "the evidence convicts nobody: %v", err)
	}
	operator := view.Registry.FindOperatorByKey(judged.Culprit.SigningKey)
	if operator == nil {
		return nil, newRejection(ErrUnknownTarget, "the evidence convicts key %s, which was never admitted",
			judged.Culprit.SigningKey)
	}
	if operator.Verdict != nil {
		return nil, newRejection(ErrAlreadyApplied, "operator %s was ejected at ledger index %d", operator.Name,
			operator.Verdict.LedgerIndex)
	}
	return func(t *transaction) {
		updated := *operator
		updated.Status = StatusEjected
		updated.Verdict = &Verdict{LedgerIndex: t.index, Time: command.Time, Operator: operator.ID, Offense: judged.Offense,
			SessionID: sessionID}
		t.putOperator(&updated)
		registry := t.editRegistry()
		registry.Verdicts = append(registry.Verdicts, updated.Verdict)
		t.result.Verdict = updated.Verdict
	}, nil
}
