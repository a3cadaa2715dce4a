package ledger

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ServePeerRebuild answers a PeerRebuild with about maxBytes from rows, which may grow meanwhile.
// It fails unless rows holds the request's target.
func ServePeerRebuild(rows Reader, encoded []byte, maxBytes int) ([]byte, error) {
	var request peerRequest
	if err := wire.Decode(encoded, &request); err != nil {
		return nil, err
	}
	response := new(peerResponse)
	var err error
	if len(request.issueIndices) > 0 {
		response.recoveryData, err = readRecoveryData(rows, request.issueIndices, maxBytes)
	} else {
		err = proveSegment(rows, &request, response, maxBytes)
	}
	if err != nil {
		return nil, err
	}
	return wire.Encode(response), nil
}

func readRecoveryData(rows Reader, issueIndices []uint64, maxBytes int) (recoveryData [][]byte, err error) {
	for _, issueIndex := range issueIndices {
		recovery, err := query.FindStoredRecoveryData(rows, issueIndex)
		maxBytes -= len(recovery)
		if err != nil || maxBytes < 0 && len(recoveryData) > 0 {
			return recoveryData, err
		}
		recoveryData = append(recoveryData, recovery)
	}
	return recoveryData, nil
}

func proveSegment(rows Reader, request *peerRequest, response *peerResponse, maxBytes int) error {
	stored, err := state.LoadLog(rows)
	if err != nil {
		return err
	}
	checkpoint, err := stored.ComputePrefixCheckpoint(request.target.Size)
	if err != nil || checkpoint.Root != request.target.Root {
		return fmt.Errorf("checkpoint with root %s: %w", request.target.Root, ErrNotFound)
	}
	segment := &log.Segment{Start: request.start}
	if !request.omitsEntries {
		if segment, err = query.ReadStoredSegment(rows, request.start, checkpoint.Size, maxBytes); err != nil {
			return err
		}
		if response.lists, err = stored.ProvePrunedEntries(segment, checkpoint.Size, maxBytes); err != nil {
			return err
		}
	}
	response.segment = *segment
	response.proof, err = stored.ProvePrefixConsistency(checkpoint.Size, segment.GetEnd())
	return err
}
