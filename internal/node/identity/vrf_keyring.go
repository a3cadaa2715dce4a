package identity

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// VRFKeyring gives a replica the VRF private key of each authority. It is not safe for concurrent use.
type VRFKeyring struct {
	signingKey   *signature.PrivateKey
	replicaIndex int
	// keys holds nil for a key that was not sealed for signingKey.
	keys map[signature.PublicKey]*signature.PrivateKey
}

// NewVRFKeyring returns the keyring of the replica at replicaIndex. It requires keys.RefereeSecret.
func NewVRFKeyring(keys *KeyFile, replicaIndex int) *VRFKeyring {
	initial := keys.DeriveVRFKey()
	return &VRFKeyring{keys.SigningKey, replicaIndex,
		map[signature.PublicKey]*signature.PrivateKey{initial.GetPublicKey(): initial}}
}

// FindKey returns the private key of authority.VRFKey, or nil.
func (k *VRFKeyring) FindKey(authority *protocol.Authority) *signature.PrivateKey {
	key, found := k.keys[authority.VRFKey]
	if found {
		return key
	}
	origin := authority.FindLatest(func(a *protocol.Authority) bool {
		return a.Change != nil && a.Change.ReplacesVRFKey()
	})
	if origin != nil {
		seed, err := OpenSecret(k.signingKey, origin.Change.SealedVRFKeys[k.replicaIndex])
		if opened := signature.NewPrivateKey(seed); err == nil && opened.GetPublicKey() == authority.VRFKey {
			key = opened
		}
	}
	k.keys[authority.VRFKey] = key
	return key
}

// AddVRFKey makes change, which follows authority, replace the VRF key with that of seed.
func AddVRFKey(change *protocol.AuthorityChange, authority *protocol.Authority, seed Secret) error {
	change.VRFKey, change.SealedVRFKeys = signature.NewPrivateKey(seed).GetPublicKey(), nil
	for _, referee := range authority.Referees {
		if index := protocol.FindPartyByName(change.Nodes, referee.Name); index >= 0 {
			referee = change.Nodes[index]
		}
		sealed, err := SealSecret(referee.Key, seed)
		if err != nil {
			return err
		}
		change.SealedVRFKeys = append(change.SealedVRFKeys, sealed)
	}
	return nil
}
