package state

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Tenant is an identity key with access to the vaults of a tenant name.
type Tenant struct {
	protocol.Party
	IsRevoked bool
}

// Transcode implements wire.Value.
func (t *Tenant) Transcode(c *wire.Codec) {
	t.Party.Transcode(c)
	c.Bool(&t.IsRevoked)
}

// Registry holds the parties at one ledger index. It is immutable, and a change replaces it,
// so comparing pointers detects changes. Callers must not modify its slices.
type Registry struct {
	// Operators is indexed by OperatorID, and includes removed operators.
	Operators []*Operator
	// Verdicts is in ledger order.
	Verdicts []*Verdict
	// Addresses holds the latest SetAddress of each node that has moved, ordered by name.
	Addresses []record.SetAddress

	genesis   *protocol.Genesis
	authority *protocol.Authority
	// authorityIndices holds the ledger index of each authority change.
	authorityIndices []uint64
	operatorsByKey   map[signature.PublicKey]protocol.OperatorID
	operatorsByName  map[string]protocol.OperatorID
	tenantsByKey     map[signature.PublicKey]*Tenant
	observersByKey   map[signature.PublicKey]*Observer
	getKeyPool       func() (*DrawPool, error)
	getResharePool   func() (*DrawPool, error)
}

// newRegistry returns a registry with the genesis tenants and no operators.
func newRegistry(genesis *protocol.Genesis) *Registry {
	registry := &Registry{
		genesis:         genesis,
		authority:       genesis.GetAuthority(),
		operatorsByKey:  map[signature.PublicKey]protocol.OperatorID{},
		operatorsByName: map[string]protocol.OperatorID{},
		tenantsByKey:    map[signature.PublicKey]*Tenant{},
	}
	for _, party := range genesis.Tenants {
		registry.tenantsByKey[party.Key] = &Tenant{Party: party}
	}
	return registry.clone()
}

// clone returns a registry whose slices may be modified until its first draw. The maps stay shared.
func (r *Registry) clone() *Registry {
	cloned := *r
	cloned.Operators, cloned.Verdicts, cloned.Addresses = slices.Clone(r.Operators), slices.Clip(r.Verdicts),
		slices.Clone(r.Addresses)
	cloned.getKeyPool = sync.OnceValues(func() (*DrawPool, error) { return newDrawPool(&cloned, false) })
	cloned.getResharePool = sync.OnceValues(func() (*DrawPool, error) { return newDrawPool(&cloned, true) })
	return &cloned
}

// FindOperator returns the operator with id, or nil.
func (r *Registry) FindOperator(id protocol.OperatorID) *Operator {
	if uint64(id) >= uint64(len(r.Operators)) {
		return nil
	}
	return r.Operators[id]
}

// FindOperatorByKey returns the operator with a signing key, or nil.
func (r *Registry) FindOperatorByKey(key signature.PublicKey) *Operator {
	if id, found := r.operatorsByKey[key]; found {
		return r.Operators[id]
	}
	return nil
}

// FindOperatorByName returns the operator with a name, or nil.
func (r *Registry) FindOperatorByName(name string) *Operator {
	if id, found := r.operatorsByName[name]; found {
		return r.Operators[id]
	}
	return nil
}

// FindTenantByKey returns the tenant with an identity key, revoked or not, or nil.
func (r *Registry) FindTenantByKey(key signature.PublicKey) *Tenant { return r.tenantsByKey[key] }

// ListTenants returns every tenant key, revoked or not, ordered by name and key.
func (r *Registry) ListTenants() []*Tenant {
	return slices.SortedFunc(maps.Values(r.tenantsByKey), func(a, b *Tenant) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), slices.Compare(a.Key[:], b.Key[:]))
	})
}

// ListVerdicts returns at most limit verdicts whose ledger index is greater than afterIndex.
func (r *Registry) ListVerdicts(afterIndex uint64, limit int) []*Verdict {
	start, found := slices.BinarySearchFunc(r.Verdicts, afterIndex, func(v *Verdict, index uint64) int {
		return cmp.Compare(v.LedgerIndex, index)
	})
	if found {
		start++
	}
	return r.Verdicts[start:][:min(max(limit, 0), len(r.Verdicts)-start)]
}

// CollectEjected returns the indices of the ejected operators of a committee.
func (r *Registry) CollectEjected(committee []record.EpochID) (ejected protocol.IndexSet) {
	for index, member := range committee {
		if r.Operators[member.Operator].Status == StatusEjected {
			ejected.Add(protocol.Index(index + 1))
		}
	}
	return ejected
}

// CountLiveHolders returns how many operators of a committee count toward its key's margin.
func (r *Registry) CountLiveHolders(committee []record.EpochID) (liveCount int) {
	for _, member := range committee {
		if r.Operators[member.Operator].IsLiveHolder() {
			liveCount++
		}
	}
	return liveCount
}

// CheckPool returns an ErrNoCommittee rejection if the drawable operators cannot fill a committee.
func (r *Registry) CheckPool() error {
	_, err := r.getKeyPool()
	return err
}

// checkNewIdentity refuses an invalid key and the key of any past or present node or tenant.
// An administrator's key may also serve as a tenant's.
func (r *Registry) checkNewIdentity(key signature.PublicKey) error {
	if err := signature.ValidatePublicKey(key); err != nil {
		return newRejection(ErrInvalid, "key %s: %v", key, err)
	}
	if r.FindOperatorByKey(key) != nil || r.tenantsByKey[key] != nil || r.observersByKey[key] != nil ||
		r.authority.HasListedNodeKey(key) {
		return newRejection(ErrDuplicate,
			"key %s already belongs to an operator, tenant, auditor, archivist, referee or coordinator", key)
	}
	return nil
}

func (r *Registry) checkAdmission(admission *protocol.Admission) error {
	operator := r.FindOperatorByName(admission.Name)
	// An applied admission may be resubmitted after its signers were replaced.
	if err := admission.Verify(r.authority); err != nil && (operator == nil || !errors.Is(err, protocol.ErrReplacedKey)) {
		return newRejection(ErrInvalid, "%v", err)
	}
	switch {
	case operator == nil:
	case operator.JoinRequest == admission.JoinRequest && operator.Status == StatusActive:
		return newRejection(ErrAlreadyApplied, "operator %s is admitted", admission.Name)
	default:
		return newRejection(ErrDuplicate, "an operator named %s exists and is %s; join with a new name and key",
			admission.Name, operator.Status)
	}
	if r.authority.HasListedAdministratorKey(admission.SigningKey) {
		return newRejection(ErrDuplicate, "key %s belongs to an administrator", admission.SigningKey)
	}
	if len(r.Operators) >= protocol.MaxPoolSize {
		return newRejection(ErrInvalid, "the registry has reached its limit of %d operators", protocol.MaxPoolSize)
	}
	return r.checkNewIdentity(admission.SigningKey)
}

// appendOperator modifies the operator maps, which must not be shared.
func (r *Registry) appendOperator(operator *Operator) {
	r.Operators = append(r.Operators, operator)
	r.operatorsByKey[operator.SigningKey], r.operatorsByName[operator.Name] = operator.ID, operator.ID
}

func (r *Registry) setAddress(address record.SetAddress) {
	index, found := slices.BinarySearchFunc(r.Addresses, address, func(a, b record.SetAddress) int {
		return cmp.Compare(a.Node, b.Node)
	})
	if found {
		r.Addresses[index] = address
	} else {
		r.Addresses = slices.Insert(r.Addresses, index, address)
	}
}

func (r *Registry) requireOperator(id protocol.OperatorID) (*Operator, error) {
	if operator := r.FindOperator(id); operator != nil {
		return operator, nil
	}
	return nil, newRejection(ErrUnknownTarget, "no operator has ID %d", id)
}

// addReferences adjusts the reference counts of a committee's epochs. Retired epochs have none: Load
// meets them when it replays generations that were superseded later.
func (r *Registry) addReferences(committee []record.EpochID, keyDelta, sessionDelta int64) {
	for _, member := range committee {
		if epoch := r.Operators[member.Operator].FindEpoch(member.Epoch); epoch != nil {
			epoch.keyCount.Add(keyDelta)
			epoch.sessionCount.Add(sessionDelta)
		}
	}
}

// IsEjected reports whether the ledger has a verdict against the operator with a signing key.
func (r *Registry) IsEjected(key signature.PublicKey) bool {
	operator := r.FindOperatorByKey(key)
	return operator != nil && operator.Status == StatusEjected
}

// HasTenant reports whether any certificate, revoked or not, has had the tenant name.
func (r *Registry) HasTenant(name string) bool { return len(r.listIdentities(name)) > 0 }
