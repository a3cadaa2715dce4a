package operator

import (
	"bytes"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// settledPrefix, followed by the culprit's signing key, is the key of a storedEvidence whose verdict was committed.
// A ledger that is restored from a backup can lack that verdict.
const settledPrefix = 'v'

// archiveEvidence copies the stored evidence against culprit to the settled evidence.
func archiveEvidence(batch kv.Batch, culprit signature.PublicKey) error {
	encoded, err := batch.Get(buildEvidenceKey(culprit))
	if err == nil {
		batch.Set(append([]byte{settledPrefix}, culprit[:]...), encoded)
	}
	return err
}

// resubmitSettled returns all settled evidence to the outbox.
func (o *evidenceOutbox) resubmitSettled() {
	var submissions []*message.EvidenceSubmission
	if err := o.node.options.Database.Scan([]byte{settledPrefix}, []byte{settledPrefix + 1},
		func(_, value []byte) (bool, error) {
			stored := storedEvidence{new(message.EvidenceSubmission)}
			submissions = append(submissions, stored.submission)
			return true, wire.Decode(bytes.Clone(value), stored)
		}); err != nil {
		o.node.stopOnError(fmt.Errorf("read the settled evidence: %w", err))
		return
	}
	for _, submission := range submissions {
		o.addEvidence(submission)
	}
}
