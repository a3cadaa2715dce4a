package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// MaxAuthorityChainSize limits the bytes of all signed changes together, which must fit a TLS certificate message.
	MaxAuthorityChainSize = 240 << 10
	// SealedVRFKeySize is the size of the VRF private key, encrypted for one replica.
	SealedVRFKeySize = 80
)

// AuthorityChange replaces keys of an Authority. An empty field changes nothing.
type AuthorityChange struct {
	// Number counts changes from 1.
	Number uint32
	// PreviousDigest is the digest of the authority that changes: that of the genesis if Number is 1.
	PreviousDigest Digest
	// Nodes holds new keys of referee replicas and coordinators, by their names in the genesis.
	Nodes []Party
	// Administrators replaces the whole list, and AdministratorQuorum the quorum.
	Administrators      []Party
	AdministratorQuorum uint8
	// VRFKey must change with any replica's key, because the holder of the old key knows the old VRF private key.
	VRFKey signature.PublicKey
	// SealedVRFKeys holds the private key of VRFKey for each replica, encrypted to its key after this change.
	SealedVRFKeys [][SealedVRFKeySize]byte
}

// Transcode implements wire.Value.
func (a *AuthorityChange) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.Number)
	c.Fixed(a.PreviousDigest[:])
	wire.List(c, &a.Nodes, maxPartyCount)
	wire.List(c, &a.Administrators, MaxAdministratorCount)
	wire.Uint(c, &a.AdministratorQuorum)
	c.Fixed(a.VRFKey[:])
	wire.ListFunc(c, &a.SealedVRFKeys, RefereeCount, func(sealed *[SealedVRFKeySize]byte, c *wire.Codec) {
		c.Fixed(sealed[:])
	})
}

// ReplacesVRFKey reports whether VRFKey is set.
func (a *AuthorityChange) ReplacesVRFKey() bool { return a.VRFKey != signature.PublicKey{} }

// ApplyChange returns the authority after change, whose encoding with approvals is signedChange.
// It verifies no signature: use validity.ExtendAuthority.
func (a *Authority) ApplyChange(change *AuthorityChange, signedChange []byte) (*Authority, error) {
	switch {
	case change.Number != a.Number+1:
		return nil, fmt.Errorf("the authority change has number %d, expected %d", change.Number, a.Number+1)
	case change.PreviousDigest != a.ComputeDigest():
		return nil, fmt.Errorf("authority change %d follows another genesis or another change", change.Number)
	case len(bytes.Join(a.ListChanges(0), nil))+len(signedChange) > MaxAuthorityChainSize:
		return nil, fmt.Errorf("%d authority changes exceed the limit of %d bytes", change.Number, MaxAuthorityChainSize)
	}
	next := *a
	next.Number, next.Previous, next.Change, next.signedChange = change.Number, a, change, signedChange
	next.digest = ComputeDigest("authority", wire.Encode(change))
	next.Referees, next.Coordinators = slices.Clone(a.Referees), slices.Clone(a.Coordinators)
	if err := errors.Join(next.replaceNodeKeys(), next.replaceVRFKey(), next.replaceAdministrators()); err != nil {
		return nil, fmt.Errorf("authority change %d: %w", change.Number, err)
	}
	return &next, nil
}

// checkNewKey refuses an invalid key, and one that has ever been listed.
func (a *Authority) checkNewKey(key signature.PublicKey) error {
	if a.HasListedNodeKey(key) || a.HasListedAdministratorKey(key) {
		return fmt.Errorf("key %s has been used in this cluster; generate a new one", key)
	}
	return signature.ValidatePublicKey(key)
}

func (a *Authority) replaceNodeKeys() error {
	for _, node := range a.Change.Nodes {
		if err := a.checkNewKey(node.Key); err != nil {
			return err
		}
		referee, coordinator := FindPartyByName(a.Referees, node.Name), FindPartyByName(a.Coordinators, node.Name)
		switch {
		case referee >= 0 && !a.Change.ReplacesVRFKey():
			return fmt.Errorf("a new key for replica %s needs a new VRF key", node.Name)
		case referee >= 0:
			a.Referees[referee] = node
		case coordinator >= 0:
			a.Coordinators[coordinator] = node
		default:
			return fmt.Errorf("no referee or coordinator is named %q", node.Name)
		}
	}
	return nil
}

func (a *Authority) replaceVRFKey() error {
	expectedCount := 0
	if a.Change.ReplacesVRFKey() {
		if err := a.checkNewKey(a.Change.VRFKey); err != nil {
			return err
		}
		a.VRFKey, expectedCount = a.Change.VRFKey, RefereeCount
	}
	if len(a.Change.SealedVRFKeys) != expectedCount {
		return fmt.Errorf("%d sealed VRF keys, expected %d", len(a.Change.SealedVRFKeys), expectedCount)
	}
	return nil
}

func (a *Authority) replaceAdministrators() error {
	administrators, quorum := a.Change.Administrators, a.Change.AdministratorQuorum
	if len(administrators) == 0 && quorum == 0 {
		return nil
	}
	if quorum == 0 || int(quorum) > len(administrators) {
		return fmt.Errorf("the administrator quorum is %d, expected 1 to %d", quorum, len(administrators))
	}
	for index, party := range administrators {
		err := ValidateName("administrator name", party.Name)
		if err == nil && !slices.Contains(a.Administrators, party) {
			err = a.checkNewKey(party.Key)
		}
		if err != nil {
			return err
		}
		if FindParty(administrators, party.Key) != index || FindPartyByName(administrators, party.Name) != index {
			return fmt.Errorf("the name or key of administrator %q is listed twice", party.Name)
		}
	}
	a.Administrators, a.AdministratorQuorum = administrators, quorum
	return nil
}

// FindPartyByName returns the index of the party with name, or -1.
func FindPartyByName(parties []Party, name string) int {
	return slices.IndexFunc(parties, func(party Party) bool { return party.Name == name })
}
