package operator

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// accusationPrefix, followed by the culprit's signing key, is the key of an encoded message.SignerAccusation.
const accusationPrefix = "Reports/signer/"

// isOperator implements signing.SignerConfig.IsOperator.
func (n *Node) isOperator(signingKey signature.PublicKey) bool {
	return n.retention.hasAdmission(signingKey) || slices.Contains(n.genesisOperators, signingKey)
}

// storeAccusation implements signing.SignerConfig.StoreAccusation.
func (n *Node) storeAccusation(culprit signature.PublicKey, submission message.SignerAccusation) {
	key, batch := append([]byte(accusationPrefix), culprit[:]...), n.options.Database.NewBatch()
	if submission == nil {
		batch.Delete(key)
	} else {
		batch.Set(key, message.Append(nil, submission))
	}
	if n.outbox.commitBatch(batch) {
		n.syncer.syncNow()
	}
}

func (n *Node) loadAccusations() error {
	prefix := []byte(accusationPrefix)
	return n.options.Database.Scan(prefix, kv.ComputePrefixEnd(prefix), func(_, value []byte) (bool, error) {
		decoded, err := message.Decode(bytes.Clone(value))
		submission, isAccusation := decoded.(message.SignerAccusation)
		if err != nil || !isAccusation {
			return false, errors.Join(fmt.Errorf("the stored evidence against a signer is a %T", decoded), err)
		}
		n.signer.RestoreAccusation(submission)
		return true, nil
	})
}
