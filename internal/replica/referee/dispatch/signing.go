package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// maxUnappliedDraftCount bounds the drafts of one replica's runners that wait for the ledger. Dropping one costs a
	// retry.
	maxUnappliedDraftCount = 256
	// maxResponseCount is the number of one replica's signatures that a session keeps until its own draft matches one.
	maxResponseCount = 4
	// attemptRetryDelay separates the checks of a session whose key this replica may not sign yet.
	attemptRetryDelay = 150 * time.Millisecond
)

// signatures is the state of a run's latest draft.
type signatures struct {
	// latest is the runner's latest draft, or nil.
	latest *message.VerifiedDraft
	// final is the runner's latest message until that has yielded a result, or nil.
	final *message.FinalDraft
	// key has the offset. It belongs to draftDigest, and signedDigest is what the replicas sign.
	key                       protocol.VerifiedKey
	draftDigest, signedDigest protocol.Digest
	// responses holds those that are not yet checked, by the verifier's replica.
	responses [protocol.RefereeCount][]*message.KeyVerification
}

// signedRecord is the result of signRecord.
type signedRecord struct {
	record    *protocol.KeyRecord
	digest    protocol.Digest
	signature signature.Signature
}

func (d *dispatcher) handleVerifiedDraft(from machine.Peer, draft *message.VerifiedDraft) {
	if int(draft.Runner) != d.ReplicaIndex {
		d.signAsVerifier(draft)
	} else if r := d.findRun(draft.SessionID, from); r != nil && draft.Record != nil {
		if r.latest == nil && from.Role == machine.RoleWorker {
			d.Publish(draftBuilt{from.Key, d.Now() - r.assignTime})
		}
		r.latest = draft
		d.signAsRunner(draft)
	}
}

// waitForOpening reports whether draft must wait. A replica signs a new key only once it has applied the draw, or a
// leader could hide whom that skipped.
func (d *dispatcher) waitForOpening(descriptor *protocol.Descriptor, draft *message.VerifiedDraft) bool {
	if descriptor.IsReshare() || descriptor.OpenIndex < d.GetView().GetSize() {
		return false
	}
	waiting := append(d.unapplied[draft.Runner], draft)
	d.unapplied[draft.Runner] = waiting[max(0, len(waiting)-maxUnappliedDraftCount):]
	return true
}

func (d *dispatcher) signAppliedDrafts() {
	for runner, waiting := range d.unapplied {
		d.unapplied[runner] = nil
		for _, draft := range waiting {
			if runner == d.ReplicaIndex {
				d.signAsRunner(draft)
			} else {
				d.signAsVerifier(draft)
			}
		}
	}
}

// signRecord adds the offset to a worker's record outside the loop, signs it, and calls done. The result's record is
// nil if the worker's is malformed.
func (d *dispatcher) signRecord(
	descriptor *protocol.Descriptor, verified *protocol.KeyRecord, done func(signedRecord),
) {
	vrfKey := d.GetVRFKey(descriptor.OpenIndex)
	var result signedRecord
	var encoded []byte
	d.Offload(func() {
		if record, err := protocol.AddOffset(descriptor, verified, vrfKey); err == nil {
			encoded = wire.Encode(record)
			digest := protocol.ComputeEncodedVerificationDigest(descriptor.ComputeContext(), vrfKey.GetPublicKey(), encoded)
			result = signedRecord{record, digest, d.SigningKey.SignAndCache(digest)}
		}
	}, func() {
		if result.record != nil {
			d.signedRecords.addRecord(result.signature, encoded)
		}
		done(result)
	})
}

// signAsVerifier sends the runner's replica a signature or a refusal. No worker gets a value that depends on the
// offset.
func (d *dispatcher) signAsVerifier(draft *message.VerifiedDraft) {
	respond := func(signed signedRecord) {
		d.Send(d.Genesis.Referees[draft.Runner].Key,
			&message.KeyVerification{SessionID: draft.SessionID, DraftDigest: draft.DraftDigest, Signature: signed.signature})
	}
	switch {
	case draft.Record == nil || draft.Descriptor == nil:
		respond(signedRecord{})
	case d.waitForOpening(draft.Descriptor, draft):
	case !d.attempts.IsDue(draft.Descriptor):
		respond(signedRecord{})
	default:
		d.signRecord(draft.Descriptor, draft.Record, respond)
	}
}

// signAsRunner does nothing once a later draft has replaced draft.
func (d *dispatcher) signAsRunner(draft *message.VerifiedDraft) {
	r := d.runs[draft.SessionID]
	switch {
	case r == nil || r.latest != draft || d.waitForOpening(r.Descriptor, draft):
	case r.draftDigest == draft.DraftDigest: // A repeated draft keeps its signatures.
	case !d.attempts.IsDue(r.Descriptor):
		d.Schedule(attemptRetryDelay, func() { d.signAsRunner(draft) })
	default:
		d.signRecord(r.Descriptor, draft.Record, func(signed signedRecord) {
			if d.runs[r.SessionID] != r || r.latest != draft || signed.record == nil {
				return
			}
			r.draftDigest, r.signedDigest = draft.DraftDigest, signed.digest
			r.key = protocol.VerifiedKey{Record: signed.record, RecoveryData: draft.RecoveryData,
				Verifications: []protocol.Approval{{Signer: uint8(d.ReplicaIndex), Signature: signed.signature}}}
			for replica := range r.responses {
				d.checkResponses(r, replica)
			}
		})
	}
}

func (d *dispatcher) handleVerification(from machine.Peer, response *message.KeyVerification) {
	r := d.runs[response.SessionID]
	switch {
	case r == nil:
	case response.Signature == signature.Signature{}:
		d.sendReceipt(r, response, from.Index, false)
	default:
		responses := append(r.responses[from.Index], response)
		r.responses[from.Index] = responses[max(0, len(responses)-maxResponseCount):]
		d.checkResponses(r, from.Index)
	}
}

// checkResponses consumes those of one replica's responses that name the draft which this replica has signed.
func (d *dispatcher) checkResponses(r *run, replica int) {
	if r.key.Record == nil {
		return
	}
	r.responses[replica] = slices.DeleteFunc(r.responses[replica], func(response *message.KeyVerification) bool {
		if response.DraftDigest != r.draftDigest {
			return false
		}
		isSigned := len(r.key.Verifications) == protocol.VerificationQuorum
		key := d.GetView().GetAuthority().Referees[replica].Key
		if !isSigned && signature.VerifyAndCache(key, r.signedDigest, response.Signature) {
			r.key.Verifications = append(r.key.Verifications,
				protocol.Approval{Signer: uint8(replica), Signature: response.Signature})
			slices.SortFunc(r.key.Verifications, func(a, b protocol.Approval) int { return cmp.Compare(a.Signer, b.Signer) })
			isSigned = true
		}
		d.sendReceipt(r, response, replica, isSigned)
		return true
	})
	d.finishRun(r)
}

func (d *dispatcher) sendReceipt(r *run, response *message.KeyVerification, verifier int, isSigned bool) {
	d.Send(r.worker, &message.DraftReceipt{SessionID: r.SessionID, DraftDigest: response.DraftDigest,
		Verifier: uint8(verifier), IsSigned: isSigned})
}
