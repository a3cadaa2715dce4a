package validity

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Key is a key record whose signatures and proofs are valid for its session, in this cluster.
// That does not show that the ledger holds it, or that its members are admitted.
type Key struct {
	session *protocol.Session
	record  *protocol.KeyRecord
}

// VerifyKey checks descriptor against the genesis, and keyRecord against descriptor and any VRF key that the cluster
// has had.
func VerifyKey(
	source protocol.AuthoritySource, descriptor *protocol.Descriptor, keyRecord *protocol.KeyRecord,
) (*Key, error) {
	authority := source.GetAuthority()
	genesis := authority.Genesis
	session, err := protocol.NewSession(descriptor)
	switch {
	case err != nil:
		return nil, err
	case descriptor.ClusterID != genesis.ClusterID:
		return nil, fmt.Errorf("the cluster ID is %s, expected %s", descriptor.ClusterID, genesis.ClusterID)
	case descriptor.Threshold != genesis.Threshold || len(descriptor.Members) != int(genesis.CommitteeSize):
		return nil, fmt.Errorf("the threshold is %d of %d, expected %d of %d",
			descriptor.Threshold, len(descriptor.Members), genesis.Threshold, genesis.CommitteeSize)
	}
	verifyRecord := func(a *protocol.Authority) error { return session.VerifyKeyRecord(keyRecord, a.VRFKey) }
	if err := authority.VerifyHistorical(verifyRecord); err != nil {
		return nil, err
	}
	return &Key{session, keyRecord}, nil
}

// VerifyKeyAt is VerifyKey for only the VRF key of opening, the authority under which the session opened.
func VerifyKeyAt(
	opening protocol.Authority, descriptor *protocol.Descriptor, keyRecord *protocol.KeyRecord,
) (*Key, error) {
	opening.Previous = nil
	return VerifyKey(&opening, descriptor, keyRecord)
}

// GetSession returns the session that issued the key.
func (k *Key) GetSession() *protocol.Session { return k.session }

// GetRecord returns the key record.
func (k *Key) GetRecord() *protocol.KeyRecord { return k.record }
