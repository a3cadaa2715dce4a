package state

import (
	"errors"
	"net"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func prepareSignedAction(view *View, s *record.SignedAction, command *Command) (mutation, error) {
	digest := s.ComputeDigest(view.Genesis.ClusterID)
	// An applied action may be resubmitted after its signers were replaced.
	quorumErr := view.GetAuthority().VerifyAdministratorQuorum(digest, s.Approvals)
	if quorumErr != nil && !errors.Is(quorumErr, protocol.ErrReplacedKey) {
		return nil, newRejection(ErrInvalid, "%v", quorumErr)
	}
	var appliedIndex table.IndexRow
	switch found, err := view.Rows.FindRow(table.Actions.NewKey(digest[:]), &appliedIndex); {
	case err != nil:
		return nil, err
	case found:
		return nil, newRejection(ErrAlreadyApplied, "the action is at ledger index %d", appliedIndex)
	case quorumErr != nil:
		return nil, newRejection(ErrInvalid, "%v", quorumErr)
	case command.Time > s.Expiry && s.CanExpire():
		return nil, newRejection(ErrStale, "the action expired at %s; sign a new one", s.Expiry)
	}
	applyAction, err := prepareAction(view, s, command)
	if err == nil && view.Rules.BindsActionsToAuthority {
		err = checkActionBinding(view, s)
	}
	if err != nil {
		return nil, err
	}
	return func(t *transaction) {
		t.insertIndexRow(table.Actions.NewKey(digest[:]), t.index)
		applyAction(t)
	}, nil
}

// prepareRetirements skips the retirements that are in effect, and rejects the action if that leaves none.
func prepareRetirements(view *View, action record.Action) (mutation, error) {
	if _, isJoint := action.(*record.RetireOperators); isJoint && !view.Rules.RetiresJointly {
		return nil, newRejection(ErrInvalid, "retiring several operators in one action needs protocol version 6")
	}
	var updates []*Operator
	var drawableNames []string
	remaining, repetition := view.Registry.clone(), newRejection(ErrInvalid, "the action names no operator")
	for _, r := range record.ListRetirements(action) {
		updated, err := computeRetiredOperator(view, r)
		if errors.Is(err, ErrAlreadyApplied) {
			repetition = err
			continue
		} else if err != nil {
			return nil, err
		}
		if !r.Immediate && remaining.Operators[updated.ID].IsDrawable() {
			drawableNames = append(drawableNames, r.Operator)
		}
		updates, remaining.Operators[updated.ID] = append(updates, updated), updated
	}
	if len(updates) == 0 {
		return nil, repetition
	}
	if len(drawableNames) > 0 {
		if err := remaining.CheckPool(); err != nil && !view.isPoolAwaitingGenesisEpochs(remaining) {
			return nil, newRejection(ErrNoCommittee,
				"retiring %s leaves too few to draw from; admit a replacement first (%v)",
				record.FormatOperators(drawableNames), err)
		}
		if err := view.checkRemainingWitnesses(remaining); err != nil {
			return nil, err
		}
	}
	return func(t *transaction) {
		for _, updated := range updates {
			if updated.Status != view.Registry.Operators[updated.ID].Status {
				t.putOperator(updated)
			}
		}
	}, nil
}

// computeRetiredOperator returns the operator after r.
func computeRetiredOperator(view *View, r record.Retire) (*Operator, error) {
	operator := view.Registry.FindOperatorByName(r.Operator)
	status := StatusRetiring
	if r.Immediate {
		status = StatusRetired
	}
	switch {
	case operator == nil:
		return nil, newRejection(ErrUnknownTarget, "no operator is named %q", r.Operator)
	case r.Immediate && operator.Status == StatusRetired && view.Rules.RetiresRetiredOperators:
		return operator, checkFirstImmediateRetirement(view, r)
	case operator.Status == status || operator.Status == StatusRetired:
		return nil, newRejection(ErrAlreadyApplied, "operator %s is %s", r.Operator, operator.Status)
	case operator.Status == StatusEjected:
		return nil, newRejection(ErrOperatorRemoved, "operator %s is ejected", r.Operator)
	}
	updated := *operator
	updated.Status = status
	return &updated, nil
}

// checkFirstImmediateRetirement accepts the first r of a retired operator, which changes no state. Its status then
// stems from a record.CompleteRetirement, which operators do not copy.
func checkFirstImmediateRetirement(view *View, r record.Retire) error {
	indices, err := view.ListActionIndices()
	if err != nil {
		return err
	}
	for _, index := range slices.Backward(indices) {
		entry, err := view.GetRecord(index)
		if err != nil {
			return err
		}
		signed, isAction := entry.Body.(*record.SignedAction)
		if !isAction {
			continue
		}
		switch earlier := record.ListRetirements(signed.Action); {
		case slices.Contains(earlier, r):
			return newRejection(ErrAlreadyApplied, "operator %s is %s", r.Operator, StatusRetired)
		case len(earlier) == 1 && earlier[0].Operator == r.Operator: // A joint one may have skipped the operator.
			return nil
		}
	}
	return nil
}

// isPoolAwaitingGenesisEpochs reports whether remaining fills a committee once all genesis operators have an epoch.
// Nobody retains those registrations before the first key, so a reinstated retirement must not depend on them.
func (v *View) isPoolAwaitingGenesisEpochs(remaining *Registry) bool {
	sizes := domainSizes{}
	for _, operator := range remaining.Operators {
		if operator.IsDrawable() || operator.Status == StatusActive && int(operator.ID) < len(v.Genesis.Operators) {
			sizes[operator.FailureDomain]++
		}
	}
	return v.Rules.ReinstatesRetirements && v.Counters.Keys == 0 &&
		sizes.computeCapacity(getMaxDomainLimit(v.Genesis)) >= int(v.Genesis.CommitteeSize)
}

func prepareAddTenant(view *View, a *record.AddTenant) (mutation, error) {
	if err := protocol.ValidateName("tenant name", a.Name); err != nil {
		return nil, newRejection(ErrInvalid, "%v", err)
	}
	if active := view.Registry.listActiveTenantKeys(a.Name); len(active) > 0 {
		if slices.Contains(active, a.Key) {
			return nil, newRejection(ErrAlreadyApplied, "tenant %s has this key", a.Name)
		}
		return nil, newRejection(ErrDuplicate, "tenant %s has another key; revoke it first, or pass --rotate", a.Name)
	}
	if err := checkTenantSpelling(view, a.Name); err != nil {
		return nil, err
	}
	if err := view.Registry.checkNewIdentity(a.Key); err != nil {
		return nil, err
	}
	return prepareTenantAddition(view, a.Party)
}

// ValidateAddress checks the node name and the addresses.
func ValidateAddress(s *record.SetAddress, genesis *protocol.Genesis) error {
	isNode := func(party protocol.Party) bool { return party.Name == s.Node }
	addresses := []string{s.Address}
	switch {
	case slices.ContainsFunc(genesis.Referees, isNode):
		if s.APIAddress == "" {
			return newRejection(ErrInvalid, "replica %s needs an API address", s.Node)
		}
		addresses = append(addresses, s.APIAddress)
	case !slices.ContainsFunc(genesis.Coordinators, isNode):
		return newRejection(ErrUnknownTarget, "no referee or coordinator is named %q", s.Node)
	case s.APIAddress != "":
		return newRejection(ErrInvalid, "coordinator %s has no API address", s.Node)
	}
	for _, address := range addresses {
		if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" {
			return newRejection(ErrInvalid, "address %q of node %s is not host:port", address, s.Node)
		}
	}
	return nil
}

// prepareSetProtocolVersion halts the replica at a version that this build lacks. View.CheckCommand refuses those.
func prepareSetProtocolVersion(view *View, s *record.SetProtocolVersion) (mutation, error) {
	if s.Version == 0 {
		return nil, newRejection(ErrInvalid, "protocol version is 0, expected at least 1")
	}
	if view.Rules.ForbidsDowngrades && s.Version < view.highestVersion {
		return nil, newRejection(ErrInvalid,
			"protocol version is %d, but a cluster cannot return from version %d to a lower one", s.Version,
			view.highestVersion)
	}
	if err := checkVersionSupport(s.Version); err != nil {
		return nil, err
	}
	if GetRules(s.Version).WitnessesEntries {
		if err := view.checkFirstWitnessSet(view.Registry); err != nil {
			return nil, err
		}
	}
	return func(t *transaction) {
		previous := view.Rules
		switch t.selectVersion(s.Version); {
		case view.Rules.WitnessesEntries && !previous.WitnessesEntries:
			t.restartWitnessSet()
		case view.Rules.FillsWitnessSets && !previous.FillsWitnessSets:
			t.replaceSmallWitnessSets()
		}
	}, nil
}

func (t *transaction) selectVersion(version protocol.Version) {
	view := t.view
	view.ProtocolVersion, view.highestVersion = version, max(view.highestVersion, version)
	view.Rules = GetRules(view.highestVersion)
}
