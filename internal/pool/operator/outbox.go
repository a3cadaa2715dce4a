package operator

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	// evidencePrefix, followed by the culprit's signing key, is the key of a storedEvidence.
	evidencePrefix        = 'e'
	evidenceFormatVersion = 1

	minResendInterval = 250 * time.Millisecond
	maxResendInterval = 4 * time.Second
	// maxResendCount keeps one round of resends below the leader's limit on concurrent judgments per operator.
	maxResendCount = 16
)

type storedEvidence struct {
	submission *message.EvidenceSubmission
}

// Transcode implements wire.Value.
func (s storedEvidence) Transcode(c *wire.Codec) {
	c.Version(evidenceFormatVersion)
	s.submission.Transcode(c)
}

func buildEvidenceKey(culprit signature.PublicKey) []byte {
	return append([]byte{evidencePrefix}, culprit[:]...)
}

// evidenceOutbox keeps evidence on disk until the referee has committed a verdict against its
// culprit. One verdict per culprit is enough, so the pool size bounds the outbox.
type evidenceOutbox struct {
	node *Node
	// culprits is the queue of resends.
	culprits       []signature.PublicKey
	resendInterval time.Duration
	timer          eventloop.Timer
}

func (o *evidenceOutbox) loadCulprits() error {
	return o.node.options.Database.Scan([]byte{evidencePrefix}, []byte{evidencePrefix + 1},
		func(_, value []byte) (bool, error) {
			stored := storedEvidence{new(message.EvidenceSubmission)}
			if err := wire.Decode(bytes.Clone(value), stored); err != nil {
				return false, fmt.Errorf("read the evidence outbox: %w", err)
			}
			o.culprits = append(o.culprits, stored.submission.Culprit)
			return true, nil
		})
}

// addEvidence sends submission and stores it instead of earlier evidence against the same culprit.
// The sync starts at once but completes after the call, and a power loss before that loses the stored copy.
// It is always sent, because the leader keeps the session that it names open until the verdict.
func (o *evidenceOutbox) addEvidence(submission *message.EvidenceSubmission) {
	n := o.node
	n.link.SendToReferee(submission)
	batch := n.options.Database.NewBatch()
	batch.Set(buildEvidenceKey(submission.Culprit), wire.Encode(storedEvidence{submission}))
	if !o.commitBatch(batch) {
		return
	}
	n.syncer.syncNow()
	if !slices.Contains(o.culprits, submission.Culprit) {
		n.logger.Warn("found evidence of cheating", "culprit", submission.Culprit, "session",
			submission.Evidence.Descriptor.SessionID)
		o.culprits = append(o.culprits, submission.Culprit)
		o.scheduleResend(minResendInterval)
	}
}

func (o *evidenceOutbox) handleSettled(culprit signature.PublicKey) {
	index := slices.Index(o.culprits, culprit)
	if index < 0 {
		return
	}
	o.node.logger.Info("the referee has ejected a culprit", "culprit", culprit)
	o.culprits = slices.Delete(o.culprits, index, index+1)
	batch := o.node.options.Database.NewBatch()
	if err := archiveEvidence(batch, culprit); err != nil {
		batch.Close()
		o.node.stopOnError(fmt.Errorf("read the evidence against %s: %w", culprit, err))
		return
	}
	batch.Delete(buildEvidenceKey(culprit))
	o.commitBatch(batch)
	o.scheduleResend(minResendInterval)
}

func (o *evidenceOutbox) commitBatch(batch kv.Batch) bool {
	err := batch.Commit(kv.NoSync)
	if err != nil {
		o.node.stopOnError(fmt.Errorf("write the evidence outbox: %w", err))
	}
	return err == nil
}

// handleLeader resends at once to a leader that may have none of the evidence.
func (o *evidenceOutbox) handleLeader() {
	o.resendInterval = 0
	o.resendEvidence()
}

func (o *evidenceOutbox) resendEvidence() {
	count := min(len(o.culprits), maxResendCount)
	for _, culprit := range o.culprits[:count] {
		stored := storedEvidence{new(message.EvidenceSubmission)}
		encoded, err := o.node.options.Database.Get(buildEvidenceKey(culprit))
		if err == nil {
			err = wire.Decode(encoded, stored)
		}
		if err != nil {
			o.node.stopOnError(fmt.Errorf("read the evidence against %s: %w", culprit, err))
			return
		}
		o.node.link.SendToReferee(stored.submission)
	}
	o.culprits = slices.Concat(o.culprits[count:], o.culprits[:count])
	o.scheduleResend(eventloop.ComputeBackoff(o.resendInterval, minResendInterval, maxResendInterval))
}

func (o *evidenceOutbox) scheduleResend(interval time.Duration) {
	eventloop.StopTimer(o.timer)
	o.resendInterval = interval
	if len(o.culprits) > 0 {
		o.timer = o.node.loop.Schedule(interval, o.resendEvidence)
	}
}
