package shareconfirmation

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// pageSize is the number of generations that one step of a sweep reads.
	pageSize = 256
	// The requests of a page leave in groups of groupSize, because a burst delays clients.
	groupSize = 8
	// fullPageDuration is the time until the next page of a sweep.
	fullPageDuration = 250 * time.Millisecond
	// maxCollectionCount bounds the incomplete collections that the leader remembers.
	maxCollectionCount = 16 * pageSize
	// A member that has not signed is asked again after a delay that doubles up to maxRequestDelay.
	maxRequestDelay = 30 * time.Second
	// maxProposalCount limits the ConfirmShares records in flight.
	maxProposalCount = 4
)

// collector requests one kind of signed confirmation, and proposes each complete set.
// Losing its state repeats the requests.
type collector struct {
	*Context
	// releasesRecoveryData selects the generations with recovery data instead of the unconfirmed reshares.
	releasesRecoveryData bool
	collections          *simplelru.LRU[protocol.SessionID, *collection]
	complete             []*collection
	proposalCount        int
	cursor               uint64
	isReading            bool
	nextSweepTime        time.Duration
}

// collection holds the confirmations of one generation.
type collection struct {
	confirmation record.Confirmation
	request      message.ConfirmationRequest
	members      []record.EpochID
	// unsigned lists the members whose signatures are missing, and responded those that answered the last request.
	unsigned, responded protocol.IndexSet
	// unverified holds the signatures that wait for enough others to complete the collection.
	unverified                    []protocol.Approval
	isVerifying                   bool
	isComplete                    bool
	nextRequestTime, requestDelay time.Duration
}

func newCollector(c *Context, releasesRecoveryData bool) *collector {
	s := &collector{Context: c, releasesRecoveryData: releasesRecoveryData}
	// Fails only for a size below 1.
	s.collections, _ = simplelru.NewLRU[protocol.SessionID, *collection](maxCollectionCount, nil)
	machine.HandleEvent(c, func(machine.MaintenanceDue) { s.proposeComplete() })
	return s
}

// sweepUnconfirmed requests the confirmations of the next page of reshares.
func (s *collector) sweepUnconfirmed(machine.MaintenanceDue) {
	if s.isReading || s.Now() < s.nextSweepTime || len(s.complete) > pageSize {
		return
	}
	s.isReading = true
	cursor := s.cursor
	var indices []uint64
	s.OffloadRead(func(view Ledger) (err error) {
		indices, err = view.ListUnconfirmedIndices(cursor, pageSize)
		return err
	}, func() {
		duration := fullPageDuration
		if len(indices) < pageSize {
			s.cursor, s.nextSweepTime, duration = 0, s.Now()+recoverySweepInterval, recoverySweepInterval
		} else {
			s.cursor = indices[pageSize-1] + 1
		}
		s.collectConfirmations(indices, duration, func() { s.isReading = false })
	})
}

// collectConfirmations reads the sessions at openIndices, and then calls done. It requests their missing signatures
// within duration.
func (s *collector) collectConfirmations(openIndices []uint64, duration time.Duration, done func()) {
	var loaded []*collection
	s.OffloadRead(func(view Ledger) error {
		for _, openIndex := range openIndices {
			session, err := view.GetSession(openIndex)
			if err != nil {
				return err
			} else if !session.State.IsIssued() {
				continue // It closed beyond the view.
			}
			keyRecord, err := view.GetKeyRecord(session.CloseIndex)
			if err != nil {
				return err
			}
			loaded = append(loaded, newCollection(view.GetRegistry(), session, keyRecord, s.releasesRecoveryData))
		}
		return nil
	}, func() {
		s.startCollections(loaded[:min(len(loaded), groupSize)])
		for first := groupSize; first < len(loaded); first += groupSize {
			s.Schedule(duration*time.Duration(first)/time.Duration(len(loaded)), func() {
				s.startCollections(loaded[first:min(len(loaded), first+groupSize)])
			})
		}
		done()
	})
}

func (s *collector) startCollections(loaded []*collection) {
	for _, c := range loaded {
		if existing, found := s.collections.Get(c.request.SessionID); found {
			c = existing
		}
		s.collections.Add(c.request.SessionID, c)
		s.requestSignatures(c)
	}
}

func newCollection(
	registry *state.Registry, session *state.Session, keyRecord *protocol.KeyRecord, releasesRecoveryData bool,
) *collection {
	c := &collection{
		confirmation: record.Confirmation{OpenIndex: session.OpenIndex, ReleasesRecoveryData: releasesRecoveryData},
		// The originals keep the whole record in memory.
		request: message.ConfirmationRequest{SessionID: session.ID, PublicKey: bytes.Clone(keyRecord.PublicKey),
			Commitments: bytes.Clone(keyRecord.Commitments), ReleasesRecoveryData: releasesRecoveryData},
		members: session.Members, unsigned: protocol.NewIndexRange(len(session.Members)),
	}
	if releasesRecoveryData {
		c.unsigned = registry.CollectRequiredRecipients(session.Members, keyRecord)
	}
	return c
}

func (s *collector) requestSignatures(c *collection) {
	s.checkCompletion(c)
	if c.isComplete || s.Now() < c.nextRequestTime {
		return
	}
	c.requestDelay = eventloop.ComputeBackoff(c.requestDelay, recoverySweepInterval/2, maxRequestDelay)
	c.nextRequestTime, c.responded = s.Now()+c.requestDelay, 0
	missing := c.unsigned
	for _, approval := range c.unverified {
		missing.Remove(protocol.Index(approval.Signer + 1))
	}
	for member := range missing.All() {
		s.Send(s.GetView().GetRegistry().Operators[c.members[member-1].Operator].SigningKey, &c.request)
	}
}

func (s *collector) handleSignature(from machine.Peer, signed *message.SignedConfirmation) {
	c, found := s.collections.Peek(signed.SessionID)
	if !found || c.isComplete {
		return
	}
	member := state.FindMember(c.members, from.Operator.ID)
	if member == 0 || !(c.unsigned &^ c.responded).Contains(member) {
		return
	}
	c.responded.Add(member)
	// Only the latest response of a member counts.
	c.unverified = append(slices.DeleteFunc(c.unverified, func(approval protocol.Approval) bool {
		return approval.Signer == uint8(member-1)
	}), protocol.Approval{Signer: uint8(member - 1), Signature: signed.Signature})
	s.checkCompletion(c)
}

// verifySignatures checks c.unverified together, and one by one only if that fails.
func (s *collector) verifySignatures(c *collection) {
	approvals, operators := c.unverified, s.GetView().GetRegistry().Operators
	c.unverified, c.isVerifying = nil, true
	s.Offload(func() {
		digest := c.request.ComputeDigest(s.Genesis.ClusterID)
		getKey := func(approval protocol.Approval) signature.PublicKey {
			return operators[c.members[approval.Signer].Operator].SigningKey
		}
		var batch signature.Batch
		for _, approval := range approvals {
			batch.Add(getKey(approval), digest, approval.Signature)
		}
		if !batch.Verify() {
			approvals = slices.DeleteFunc(approvals, func(approval protocol.Approval) bool {
				return !signature.Verify(getKey(approval), digest, approval.Signature)
			})
		}
	}, func() {
		c.isVerifying = false
		for _, approval := range approvals {
			if member := protocol.Index(approval.Signer + 1); c.unsigned.Contains(member) && !c.isComplete {
				c.unsigned.Remove(member)
				c.confirmation.Approvals = append(c.confirmation.Approvals, approval)
			}
		}
		s.checkCompletion(c)
	})
}

func (s *collector) checkCompletion(c *collection) {
	if c.isComplete {
		return
	}
	for member := range c.unsigned.All() {
		if s.GetView().GetRegistry().Operators[c.members[member-1].Operator].IsRemoved() {
			c.unsigned.Remove(member)
		}
	}
	missingCount := int(s.Genesis.Threshold) - len(c.confirmation.Approvals)
	if s.releasesRecoveryData {
		missingCount = c.unsigned.Count()
	}
	if c.isComplete = missingCount <= 0; c.isComplete {
		s.complete = append(s.complete, c)
	} else if len(c.unverified) >= missingCount && !c.isVerifying {
		s.verifySignatures(c)
	}
}

func (s *collector) proposeComplete() {
	for ; len(s.complete) > 0 && s.proposalCount < maxProposalCount; s.proposalCount++ {
		batch, body := s.complete[:min(len(s.complete), record.MaxConfirmationCount)], new(record.ConfirmShares)
		s.complete = s.complete[len(batch):]
		for _, c := range batch {
			body.Confirmations = append(body.Confirmations, c.confirmation)
		}
		slices.SortFunc(body.Confirmations, func(a, b record.Confirmation) int {
			return cmp.Compare(a.OpenIndex, b.OpenIndex)
		})
		s.ProposeRecord(body, func(error) {
			for _, c := range batch {
				s.collections.Remove(c.request.SessionID) // A sweep repeats a failed proposal.
			}
			s.proposalCount--
			s.proposeComplete()
		})
	}
}
