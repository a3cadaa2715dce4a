package state

import (
	"maps"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Role says what an Observer may do.
type Role uint8

// The roles.
const (
	// RoleAuditor may read the ledger, the verdicts and the status.
	RoleAuditor Role = iota
	// RoleArchivist may extend an archive and record it.
	RoleArchivist
)

func (r Role) String() string { return wire.FormatEnum(r, "auditor", "archivist") }

// Observer is an identity key that reads the whole ledger and owns no vault. Each role has its own names.
type Observer struct {
	protocol.Party
	IsRevoked bool
	Role      Role
}

// Transcode implements wire.Value.
func (o *Observer) Transcode(c *wire.Codec) {
	o.Party.Transcode(c)
	c.Bool(&o.IsRevoked)
	if c.HasSuffix(o.Role != RoleAuditor) {
		wire.Uint(c, &o.Role)
	}
}

// HasRole reports whether key belongs to an observer of role that is not revoked.
func (r *Registry) HasRole(key signature.PublicKey, role Role) bool {
	observer := r.observersByKey[key]
	return observer != nil && observer.Role == role && !observer.IsRevoked
}

// FindObserverByKey returns the observer with key, revoked or not, or nil.
func (r *Registry) FindObserverByKey(key signature.PublicKey) *Observer { return r.observersByKey[key] }

// HasArchivist reports whether any archivist is not revoked.
func (r *Registry) HasArchivist() bool {
	for key := range r.observersByKey {
		if r.HasRole(key, RoleArchivist) {
			return true
		}
	}
	return false
}

// findObserver does not depend on map order, because a name is never reused.
func (r *Registry) findObserver(role Role, name string) *Observer {
	for _, observer := range r.observersByKey {
		if observer.Role == role && observer.Name == name {
			return observer
		}
	}
	return nil
}

func prepareAddObserver(view *View, role Role, party protocol.Party) (mutation, error) {
	if err := protocol.ValidateName(role.String()+" name", party.Name); err != nil {
		return nil, newRejection(ErrInvalid, "%v", err)
	}
	switch {
	case role == RoleAuditor && !view.Rules.HasAuditors:
		return nil, newRejection(ErrInvalid, "an auditor needs protocol version 3")
	case role == RoleArchivist && !view.Rules.HasArchivists:
		return nil, newRejection(ErrInvalid, "an archivist needs protocol version 4")
	}
	added := &Observer{Party: party, Role: role}
	if existing := view.Registry.findObserver(role, party.Name); existing != nil {
		if *existing == *added {
			return nil, newRejection(ErrAlreadyApplied, "%s %s has this key", role, party.Name)
		}
		return nil, newRejection(ErrDuplicate, "an %s named %s exists or was revoked; choose a new name", role, party.Name)
	}
	if err := view.Registry.checkNewIdentity(party.Key); err != nil {
		return nil, err
	}
	return func(t *transaction) { t.putObserver(added) }, nil
}

func prepareRevokeObserver(view *View, role Role, name string) (mutation, error) {
	observer := view.Registry.findObserver(role, name)
	switch {
	case observer == nil:
		return nil, newRejection(ErrUnknownTarget, "no %s is named %q", role, name)
	case observer.IsRevoked:
		return nil, newRejection(ErrAlreadyApplied, "%s %s is revoked", role, name)
	}
	return func(t *transaction) { t.putObserver(&Observer{Party: observer.Party, IsRevoked: true, Role: role}) }, nil
}

func (t *transaction) putObserver(observer *Observer) {
	t.writeRow(table.Observers.NewKey(observer.Key[:]), observer)
	registry := t.editRegistry()
	registry.observersByKey = maps.Clone(registry.observersByKey)
	registry.observersByKey[observer.Key] = observer
}

func (v *View) loadObservers() error {
	v.Registry.observersByKey = map[signature.PublicKey]*Observer{}
	return table.ScanTable(v.Rows, table.Observers, func(row *Observer) { v.Registry.observersByKey[row.Key] = row })
}
