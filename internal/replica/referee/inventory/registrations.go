package inventory

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Operator IDs follow the order of admissions, so they shift in a ledger that has lost one. A returned registration
// therefore belongs to the operator that has signed its keys, whatever ID it names.

// registrantID pairs the digest of a returned registration with an operator's signing key.
type registrantID struct {
	digest     protocol.Digest
	signingKey signature.PublicKey
}

func (c *collection) listOperatorKeys() (keysByID []signature.PublicKey) {
	for _, operator := range c.GetView().GetRegistry().Operators {
		keysByID = append(keysByID, operator.SigningKey)
	}
	return keysByID
}

// findRegistrant returns the index in keysByID of the key that has signed registration, or else the ID that it names.
// It tries the nearest IDs first.
func (c *collection) findRegistrant(
	digest protocol.Digest, registration *record.RegisterEpoch, keysByID []signature.PublicKey,
) protocol.OperatorID {
	recordedID, firstID := int(registration.Operator), len(c.Genesis.Operators)
	if recordedID < firstID {
		return registration.Operator
	}
	for distance := range max(recordedID+1, len(keysByID)) - firstID {
		for _, id := range []int{recordedID - distance, recordedID + distance} {
			if id < firstID || id >= len(keysByID) {
				continue
			}
			candidate := registrantID{digest, keysByID[id]}
			if _, isCached := c.isRegistrant[candidate]; !isCached {
				c.isRegistrant[candidate] = registration.Keys.Verify(c.Genesis.ClusterID, keysByID[id]) == nil
			}
			if c.isRegistrant[candidate] {
				return protocol.OperatorID(id)
			}
		}
	}
	return registration.Operator
}

// renumberRecord returns the record to propose for returned. A registration gets its operator's ID in the ledger.
func (c *collection) renumberRecord(returned *returnedRecord) record.Record {
	proposed := returned.Record
	if registration, isRegistration := returned.Body.(*record.RegisterEpoch); isRegistration {
		proposed.Body = &record.RegisterEpoch{Keys: registration.Keys,
			Operator: c.findRegistrant(returned.digest, registration, c.listOperatorKeys())}
	}
	return proposed
}
