package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// ErrReplacedKey is wrapped by the error for signatures that were valid before an AuthorityChange.
var ErrReplacedKey = errors.New("the administrators have replaced a key that signed this")

// Authority holds the keys that may sign for a cluster after Number changes of its genesis. It is immutable.
//
// Referees and Coordinators keep the order and the names of the genesis. A node's key in the genesis remains its
// address in message.Sender and message.Handler, so only checks of signatures and TLS certificates need an Authority.
type Authority struct {
	Genesis             *Genesis
	Number              uint32
	Referees            []Party
	Coordinators        []Party
	Administrators      []Party
	AdministratorQuorum uint8
	VRFKey              signature.PublicKey
	// Change leads from Previous to this authority. Both are nil if Number is 0.
	Previous *Authority
	Change   *AuthorityChange

	digest Digest
	// signedChange is the encoding of Change with its approvals.
	signedChange []byte
}

// AuthoritySource supplies the authority against which signatures are checked.
type AuthoritySource interface {
	GetAuthority() *Authority
}

// GetAuthority returns the authority before any change. A running node or client needs an AuthorityTracker instead.
func (g *Genesis) GetAuthority() *Authority {
	return &Authority{Genesis: g, Referees: g.Referees, Coordinators: g.Coordinators, Administrators: g.Administrators,
		AdministratorQuorum: g.AdministratorQuorum, VRFKey: g.VRFKey}
}

// GetAuthority implements AuthoritySource.
func (a *Authority) GetAuthority() *Authority { return a }

// ComputeDigest returns a hash of the genesis and of all changes.
func (a *Authority) ComputeDigest() Digest {
	if a.digest == (Digest{}) {
		return a.Genesis.ComputeDigest()
	}
	return a.digest
}

// IsGenesisSigned reports whether a quorum has signed the genesis digest, in the genesis file or in the first change.
func (a *Authority) IsGenesisSigned() bool { return a.Number > 0 || len(a.Genesis.Approvals) > 0 }

// ListChanges returns the encoded signed changes whose number exceeds afterNumber, in ascending order.
func (a *Authority) ListChanges(afterNumber uint32) (changes [][]byte) {
	for ; a.Number > afterNumber; a = a.Previous {
		changes = append(changes, a.signedChange)
	}
	slices.Reverse(changes)
	return changes
}

// FindLatest returns the latest of a and its predecessors for which isMatch is true, or nil.
func (a *Authority) FindLatest(isMatch func(*Authority) bool) *Authority {
	for a != nil && !isMatch(a) {
		a = a.Previous
	}
	return a
}

// FindByNumber returns a or its predecessor with number, or nil.
func (a *Authority) FindByNumber(number uint32) *Authority {
	return a.FindLatest(func(a *Authority) bool { return a.Number == number })
}

// Extends reports whether earlier equals a or one of its predecessors.
func (a *Authority) Extends(earlier *Authority) bool {
	a = a.FindByNumber(earlier.Number)
	// The digest of a genesis takes time in proportion to the pool.
	return a != nil && (a.Genesis == earlier.Genesis && a.digest == earlier.digest ||
		a.ComputeDigest() == earlier.ComputeDigest())
}

// FindConflictNumber returns the lowest number for which a and other hold different changes, or 0.
func (a *Authority) FindConflictNumber(other *Authority) (number uint32) {
	a, other = a.FindByNumber(min(a.Number, other.Number)), other.FindByNumber(min(a.Number, other.Number))
	for ; a.Number > 0 && a.ComputeDigest() != other.ComputeDigest(); a, other = a.Previous, other.Previous {
		number = a.Number
	}
	return number
}

// VerifyHistorical returns nil if verify accepts a or one of its predecessors, and otherwise the error for a.
// A replaced key passes, so it is only for data that the caller stored itself or that current keys vouch for.
func (a *Authority) VerifyHistorical(verify func(*Authority) error) error {
	err := verify(a)
	if err != nil && a.Previous.FindLatest(func(earlier *Authority) bool { return verify(earlier) == nil }) == nil {
		return err
	}
	return nil
}

// VerifyAdministratorQuorum checks that a quorum of the current administrators signed digest.
func (a *Authority) VerifyAdministratorQuorum(digest Digest, approvals []Approval) error {
	return a.verifyCurrent(func(a *Authority) error {
		if err := VerifyApprovals(a.Administrators, int(a.AdministratorQuorum), digest, approvals); err != nil {
			return fmt.Errorf("administrator quorum: %w", err)
		}
		return nil
	})
}

// VerifyReplicaApprovals checks that at least quorum replicas signed digest with their current keys.
func (a *Authority) VerifyReplicaApprovals(quorum int, digest Digest, approvals []Approval) error {
	return a.verifyCurrent(func(a *Authority) error { return VerifyApprovals(a.Referees, quorum, digest, approvals) })
}

func (a *Authority) verifyCurrent(verify func(*Authority) error) error {
	err := verify(a)
	if err != nil && a.Previous != nil && a.Previous.VerifyHistorical(verify) == nil {
		return fmt.Errorf("%w: %w", err, ErrReplacedKey)
	}
	return err
}

// FindAdministratorChange returns the latest authority whose change has set the administrators, or nil.
func (a *Authority) FindAdministratorChange() *Authority {
	return a.FindLatest(func(a *Authority) bool { return a.Change != nil && a.Change.AdministratorQuorum > 0 })
}

// HasChangedAdministrators reports whether a change after the authority with number has set the administrators.
func (a *Authority) HasChangedAdministrators(number uint32) bool {
	changed := a.FindAdministratorChange()
	return changed != nil && changed.Number > number
}

// HasListedNodeKey reports whether key is or was that of a replica or a coordinator, or the VRF key.
func (a *Authority) HasListedNodeKey(key signature.PublicKey) bool {
	return a.FindLatest(func(a *Authority) bool {
		return key == a.VRFKey || ContainsParty(a.Referees, key) || ContainsParty(a.Coordinators, key)
	}) != nil
}

// HasListedAdministratorKey reports whether key is or was that of an administrator.
func (a *Authority) HasListedAdministratorKey(key signature.PublicKey) bool {
	return a.FindLatest(func(a *Authority) bool { return ContainsParty(a.Administrators, key) }) != nil
}
