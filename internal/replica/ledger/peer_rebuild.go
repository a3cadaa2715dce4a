package ledger

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	peerCount = protocol.RefereeCount - 1
	// recoveryRoundCount is how often each peer is asked for missing recovery data.
	recoveryRoundCount   = 2
	maxRequestedKeyCount = 256
	maxProofSize         = 4 << 10
)

// PeerRebuild extends a replica's ledger to a trusted checkpoint, from peers that it does not trust. Each segment is
// proved against the checkpoint before it is stored, so any peer can continue where another has stopped.
// Afterwards it asks every peer for the recovery data that the sources lacked.
type PeerRebuild struct {
	store        kv.Store
	genesis      *protocol.Genesis
	vaultHashKey protocol.Secret
	own, target  *record.Checkpoint
	isConsistent bool
	// rebuilder is nil until the ledger may be written.
	rebuilder *Rebuilder
	request   peerRequest
	// sourceCount is the number of sources that have been replaced since the ledger last grew.
	sourceCount int
	// recoveryDataCursor is the lowest issue index for which the current source has not been asked.
	recoveryDataCursor uint64
}

// peerRequest asks for the recovery data of issueIndices or, without them, for the entries from start on.
type peerRequest struct {
	target record.Checkpoint
	start  uint64
	// omitsEntries asks only for the proof that target extends the first start entries.
	omitsEntries bool
	issueIndices []uint64
}

func (r *peerRequest) Transcode(c *wire.Codec) {
	r.target.Transcode(c)
	wire.Uint(c, &r.start)
	c.Bool(&r.omitsEntries)
	wire.UintList(c, &r.issueIndices, maxRequestedKeyCount)
}

type peerResponse struct {
	segment log.Segment
	// proof shows that the target extends the ledger that ends with segment.
	proof record.Proof
	// recoveryData answers a prefix of issueIndices. An element is empty if the peer lacks it.
	recoveryData [][]byte
	// lists proves the pruned entries of segment.
	lists log.ProvedLists
}

func (r *peerResponse) Transcode(c *wire.Codec) {
	r.segment.Transcode(c)
	c.Bytes((*[]byte)(&r.proof), maxProofSize)
	wire.ListFunc(c, &r.recoveryData, maxRequestedKeyCount, func(recovery *[]byte, c *wire.Codec) {
		c.Bytes(recovery, log.MaxEntrySize)
	})
	r.lists.Transcode(c)
}

// NewPeerRebuild prepares to extend the ledger in store, of which own is the view.
func NewPeerRebuild(store kv.Store, own *View, target *record.Checkpoint) (*PeerRebuild, error) {
	r := &PeerRebuild{store: store, genesis: own.Genesis, vaultHashKey: state.GetVaultHashKey(&own.View.View),
		own: own.ComputeCheckpoint(), target: target}
	switch {
	case target.Size == 0 || target.Size > record.MaxLedgerSize:
		return nil, fmt.Errorf("the ledger size is %d, expected 1 to %d", target.Size, uint64(record.MaxLedgerSize))
	case target.Size < own.Size || target.Size == own.Size && target.Root != r.own.Root:
		return nil, r.newDivergenceError()
	}
	r.isConsistent = target.Size == own.Size || own.Size == 1
	return r, nil
}

func (r *PeerRebuild) newDivergenceError() error {
	return fmt.Errorf("the ledger of size %d with root %s does not extend the %d entries of this replica; to abandon "+
		"those, keep this data directory and start the replica with an empty one", r.target.Size, r.target.Root, r.own.Size)
}

// IsConsistent reports whether the target is known to extend the ledger. Until then, no method uses the store.
func (r *PeerRebuild) IsConsistent() bool { return r.isConsistent }

// GetSize returns the size that the ledger has reached.
func (r *PeerRebuild) GetSize() uint64 {
	if r.rebuilder == nil {
		return r.own.Size
	}
	return r.rebuilder.GetView().Size
}

// ChangeSource announces that the next request goes to the next peer.
func (r *PeerRebuild) ChangeSource() { r.sourceCount, r.recoveryDataCursor = r.sourceCount+1, 0 }

// NextRequest returns the input of ServePeerRebuild, or nil if the current source has nothing more to offer.
func (r *PeerRebuild) NextRequest() (request []byte, isComplete bool, err error) {
	if r.isConsistent && r.rebuilder == nil {
		if r.rebuilder, err = NewRebuilder(r.store, r.genesis, &r.vaultHashKey); err != nil {
			return nil, false, err
		}
	}
	r.request = peerRequest{target: *r.target, start: r.GetSize(), omitsEntries: !r.isConsistent}
	if r.request.start < r.target.Size {
		return wire.Encode(&r.request), false, nil
	}
	r.request.issueIndices, err = r.rebuilder.GetView().ListMissingRecoveryData(r.recoveryDataCursor, maxRequestedKeyCount)
	if err != nil || r.sourceCount >= recoveryRoundCount*peerCount {
		return nil, true, err
	}
	if len(r.request.issueIndices) == 0 {
		return nil, r.recoveryDataCursor == 0, nil
	}
	return wire.Encode(&r.request), false, nil
}

// AddResponse verifies and stores the response to the last request. After an error, another peer must be asked.
func (r *PeerRebuild) AddResponse(encoded []byte) error {
	var response peerResponse
	if err := wire.Decode(encoded, &response); err != nil {
		return err
	}
	switch {
	case len(r.request.issueIndices) > 0:
		return r.addRecoveryData(response.recoveryData)
	case r.request.omitsEntries:
		if r.target.VerifyConsistency(r.own, response.proof) != nil {
			return r.newDivergenceError()
		}
		r.isConsistent, r.sourceCount = true, 0
		return nil
	case len(response.segment.Entries) == 0:
		return errors.New("its segment has no entries")
	}
	if _, err := response.lists.VerifyPrunedEntries(&response.segment, r.target); err != nil {
		return err
	}
	err := r.rebuilder.addSegment(&response.segment, func(extended *log.Log, report *RebuildReport) error {
		// Such an owner is either this source's forgery or, if every peer has it, that of a leader of protocol version 2.
		if report.ForeignOwnerCount > 0 && r.sourceCount < peerCount {
			return errors.New("the owner of a vault contradicts its hash")
		}
		return r.target.VerifyConsistency(extended.ComputeCheckpoint(), response.proof)
	})
	if err == nil {
		r.sourceCount = 0
	}
	return err
}

func (r *PeerRebuild) addRecoveryData(recoveryData [][]byte) error {
	requested := r.request.issueIndices
	if len(recoveryData) == 0 || len(recoveryData) > len(requested) {
		return fmt.Errorf("it answers for %d keys' recovery data, expected 1 to %d", len(recoveryData), len(requested))
	}
	for offset, recovery := range recoveryData {
		if len(recovery) > 0 {
			if err := r.rebuilder.addMissingRecoveryData(requested[offset], recovery); err != nil {
				return fmt.Errorf("ledger index %d: %w", requested[offset], err)
			}
		}
		r.recoveryDataCursor = requested[offset] + 1
	}
	return nil
}

// addMissingRecoveryData requires an issueIndex from ListMissingRecoveryData.
func (r *Rebuilder) addMissingRecoveryData(issueIndex uint64, encoded []byte) error {
	recoveryData := new(protocol.RecoveryData)
	keyRecord, err := r.GetView().GetKeyRecord(issueIndex)
	if err := errors.Join(err, wire.Decode(encoded, recoveryData)); err != nil {
		return err
	}
	if actual, expected := recoveryData.ComputeDigest(), log.GetRecoveryDataDigest(keyRecord); actual != expected {
		return fmt.Errorf("the recovery data has digest %s, expected %s", actual, expected)
	}
	batch := r.store.NewBatch()
	r.ledger.InsertMissingRecoveryData(batch, issueIndex, recoveryData)
	return batch.Commit(kv.NoSync)
}
