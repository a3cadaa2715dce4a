package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// GetAuthority returns the keys that may sign the next record. It implements protocol.AuthoritySource.
func (v *View) GetAuthority() *protocol.Authority { return v.Registry.authority }

// GetAuthorityAt returns the authority under which the record at index was applied.
func (v *View) GetAuthorityAt(index uint64) *protocol.Authority {
	number, _ := slices.BinarySearch(v.Registry.authorityIndices, index)
	return v.GetAuthority().FindByNumber(uint32(number))
}

// CheckAuthorityChange applies the ledger's rules for change that validity.ExtendAuthority lacks. From protocol version
// 5 there are none: nodes follow a change without the ledger, which must then be able to commit it.
func (v *View) CheckAuthorityChange(change *record.ChangeAuthority) error {
	switch {
	case v.Rules.AcceptsAnyAuthorityKey:
		return nil
	case !v.Rules.ChangesAuthority:
		return newRejection(ErrInvalid, "replacing a key needs protocol version 3")
	default:
		return v.Registry.checkAuthorityKeys(change)
	}
}

// CheckKeyReuse refuses a submitted change that names the key of another party. The registry never drops a key, so a
// rejection is final, also on a replica that is behind.
func (r *Registry) CheckKeyReuse(change *record.ChangeAuthority) error {
	return cmp.Or(r.checkAuthorityKeys(change), r.checkNewAdministrators(change.Administrators))
}

func (r *Registry) checkAuthorityKeys(change *record.ChangeAuthority) error {
	for _, node := range change.Nodes {
		if err := r.checkNewIdentity(node.Key); err != nil {
			return err
		}
	}
	for _, administrator := range change.Administrators {
		if r.FindOperatorByKey(administrator.Key) != nil {
			return newRejection(ErrDuplicate, "key %s belongs to an operator", administrator.Key)
		}
	}
	return nil
}

func prepareChangeAuthority(view *View, signed *record.SignedAction, change *record.ChangeAuthority) (mutation, error) {
	registry := view.Registry
	if view.Rules.ChangesAuthority && change.Number != registry.authority.Number+1 {
		return nil, newRejection(ErrStale, "the authority change has number %d, expected %d; sign a new one",
			change.Number, registry.authority.Number+1)
	}
	next, err := validity.ExtendAuthority(registry.authority, wire.Encode(signed))
	if err != nil {
		return nil, newRejection(ErrInvalid, "%v", err)
	}
	if err := view.CheckAuthorityChange(change); err != nil {
		return nil, err
	}
	return func(t *transaction) {
		t.insertIndexRow(table.AuthorityChanges.NewIndexKey(uint64(next.Number)), t.index)
		t.editRegistry().appendAuthority(next, t.index)
	}, nil
}

func (r *Registry) appendAuthority(next *protocol.Authority, index uint64) {
	r.authority, r.authorityIndices = next, append(slices.Clip(r.authorityIndices), index)
}

// loadAuthority verifies the stored changes again, because the store may be a peer's copy.
func (v *View) loadAuthority() error {
	var indices []uint64
	err := table.ScanTable(v.Rows, table.AuthorityChanges, func(index *table.IndexRow) {
		indices = append(indices, uint64(*index))
	})
	if err != nil {
		return err
	}
	for _, index := range indices {
		signed, err := log.GetBody[*record.SignedAction](&v.Log, index, "authority change")
		if err != nil {
			return err
		}
		next, err := validity.ExtendAuthority(v.GetAuthority(), wire.Encode(signed))
		if err != nil {
			return err
		}
		if next == v.GetAuthority() {
			return fmt.Errorf("the ledger store is corrupt: index %d repeats an authority change", index)
		}
		v.Registry.appendAuthority(next, index)
	}
	return nil
}
