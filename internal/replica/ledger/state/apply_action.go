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

func prepareRetire(view *View, r *record.Retire) (mutation, error) {
	operator := view.Registry.FindOperatorByName(r.Operator)
	status := StatusRetiring
	if r.Immediate {
		status = StatusRetired
	}
	switch {
	case operator == nil:
		return nil, newRejection(ErrUnknownTarget, "no operator is named %q", r.Operator)
	case r.Immediate && operator.Status == StatusRetired && view.Rules.RetiresRetiredOperators:
		return prepareRetireOfRetiredOperator(view, r)
	case operator.Status == status || operator.Status == StatusRetired:
		return nil, newRejection(ErrAlreadyApplied, "operator %s is %s", r.Operator, operator.Status)
	case operator.Status == StatusEjected:
		return nil, newRejection(ErrOperatorRemoved, "operator %s is ejected", r.Operator)
	}
	updated := *operator
	updated.Status = status
	if !r.Immediate && operator.IsDrawable() {
		remaining := view.Registry.clone()
		remaining.Operators[operator.ID] = &updated
		if err := remaining.CheckPool(); err != nil && !view.isPoolAwaitingGenesisEpochs(remaining) {
			return nil, newRejection(ErrNoCommittee,
				"retiring operator %s leaves too few to draw from; admit a replacement first (%v)", r.Operator, err)
		}
	}
	return func(t *transaction) { t.putOperator(&updated) }, nil
}

// prepareRetireOfRetiredOperator records the operator's first immediate retirement, which changes no state. Its status
// then stems from a record.CompleteRetirement, which operators do not copy.
func prepareRetireOfRetiredOperator(view *View, r *record.Retire) (mutation, error) {
	indices, err := view.ListActionIndices()
	if err != nil {
		return nil, err
	}
	for _, index := range slices.Backward(indices) {
		entry, err := view.GetRecord(index)
		if err != nil {
			return nil, err
		}
		if signed, isAction := entry.Body.(*record.SignedAction); isAction {
			if earlier, isRetire := signed.Action.(*record.Retire); isRetire && earlier.Operator == r.Operator {
				if earlier.Immediate {
					return nil, newRejection(ErrAlreadyApplied, "operator %s is %s", r.Operator, StatusRetired)
				}
				break
			}
		}
	}
	return func(*transaction) {}, nil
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
	return func(t *transaction) { t.selectVersion(s.Version) }, nil
}

func (t *transaction) selectVersion(version protocol.Version) {
	view := t.view
	view.ProtocolVersion, view.highestVersion = version, max(view.highestVersion, version)
	view.Rules = GetRules(view.highestVersion)
	if view.Rules.WitnessesEntries {
		t.updateWitnessSet(t.index) // The first set witnesses the selection.
	}
}
