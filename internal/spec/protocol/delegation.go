package protocol

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// MaxWorkerCount is the number of separate workers that one replica can have.
	MaxWorkerCount = 16
	// MaxWorkerAddressSize fits any DNS name with a port.
	MaxWorkerAddressSize = 259
)

// Delegation names a separate worker of one replica.
type Delegation struct {
	Key     signature.PublicKey `json:"key"`
	Address string              `json:"address"`
	// Consent is the worker's signature of its replica, so that no other replica can claim its key.
	Consent signature.Signature `json:"consent"`
}

// NewDelegation returns that of the worker with key, for the replica at replicaIndex in genesis.
func NewDelegation(genesis *Genesis, replicaIndex int, key *signature.PrivateKey, address string) Delegation {
	return Delegation{key.GetPublicKey(), address, key.Sign(computeConsentDigest(genesis, replicaIndex))}
}

func computeConsentDigest(genesis *Genesis, replicaIndex int) Digest {
	return ComputeDigest("worker-consent", genesis.ClusterID[:], genesis.Referees[replicaIndex].Key[:])
}

// HasConsent reports whether the worker has agreed to serve the replica at replicaIndex in genesis.
func (d *Delegation) HasConsent(genesis *Genesis, replicaIndex int) bool {
	return signature.Verify(d.Key, computeConsentDigest(genesis, replicaIndex), d.Consent)
}

// Transcode implements wire.Value.
func (d *Delegation) Transcode(c *wire.Codec) {
	c.Fixed(d.Key[:])
	c.String(&d.Address, MaxWorkerAddressSize)
	c.Fixed(d.Consent[:])
}
