package ledger

import (
	"cmp"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ServePeerRebuild answers a PeerRebuild with about maxBytes from rows, which may grow meanwhile.
// It fails unless rows holds the request's target.
func ServePeerRebuild(rows Reader, encoded []byte, maxBytes int) ([]byte, error) {
	var request peerRequest
	if err := wire.Decode(encoded, &request); err != nil {
		return nil, err
	}
	view, response := &View{reader: rows}, new(peerResponse)
	var err error
	if len(request.recoveryIndices) > 0 {
		response.recoveries, err = view.readRecoveries(request.recoveryIndices, maxBytes)
	} else {
		err = view.proveSegment(&request, response, maxBytes)
	}
	if err != nil {
		return nil, err
	}
	return wire.Encode(response), nil
}

func (v *View) readRecoveries(issueIndices []uint64, maxBytes int) (recoveries [][]byte, err error) {
	for _, issueIndex := range issueIndices {
		recovery, err := v.FindEncodedRecovery(issueIndex)
		maxBytes -= len(recovery)
		if err != nil || maxBytes < 0 && len(recoveries) > 0 {
			return recoveries, err
		}
		recoveries = append(recoveries, recovery)
	}
	return recoveries, nil
}

// proveSegment loads the head and the frontier into a view that has only a reader.
func (v *View) proveSegment(request *peerRequest, response *peerResponse, maxBytes int) error {
	hasHead, err := v.findRow(tableHead.newKey(nil), &v.head)
	if !hasHead || err != nil {
		return cmp.Or(err, fmt.Errorf("ledger entries after the genesis: %w", ErrNotFound))
	}
	if err := v.loadFrontier(); err != nil {
		return err
	}
	checkpoint, err := v.ComputePrefixCheckpoint(request.target.Size)
	if err != nil || checkpoint.Root != request.target.Root {
		return fmt.Errorf("checkpoint with root %s: %w", request.target.Root, ErrNotFound)
	}
	segment := &Segment{Start: request.start}
	if !request.omitsEntries {
		if segment, err = v.readEntries(request.start, checkpoint.Size, maxBytes); err != nil {
			return err
		}
	}
	response.segment = *segment
	response.proof, err = v.proveConsistency(checkpoint.Size, segment.GetEnd())
	return err
}
