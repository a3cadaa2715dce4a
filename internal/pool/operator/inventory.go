package operator

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

var errInventoryFull = errors.New("the inventory has reached its limit")

// inventory tells a restored replica which keys its ledger lacks. It first completes the pending shares, with offsets
// that the replica recomputes.
type inventory struct {
	node    *Node
	replica signature.PublicKey
	request message.InventoryRequest
	// pending lists the shares that need an offset. Those of the first page are requested.
	pending []*sharestore.Pending
	// isBusy is set during work outside the loop. That can scan the whole store, so requests are ignored meanwhile.
	isBusy bool
}

func (i *inventory) handleRequest(replica signature.PublicKey, request *message.InventoryRequest) {
	if i.isBusy {
		return
	}
	pending, err := i.node.pending.listInterrupted()
	if err != nil {
		i.node.stopOnError(err)
		return
	}
	i.replica, i.request, i.pending = replica, *request, pending
	i.requestOffsets()
}

func (i *inventory) getPage() []*sharestore.Pending {
	return i.pending[:min(len(i.pending), message.MaxOffsetCount)]
}

func (i *inventory) requestOffsets() {
	i.isBusy = len(i.pending) == 0
	if i.isBusy {
		i.sendEntries()
		return
	}
	i.node.options.Sender.Send(i.replica, i.buildOffsetRequest())
}

func (i *inventory) buildOffsetRequest() *message.OffsetRequest {
	request, hasVRFKey := &message.OffsetRequest{Request: i.request}, false
	for _, pending := range i.getPage() {
		request.Inputs = append(request.Inputs, pending.Input)
		request.SessionIDs = append(request.SessionIDs, pending.SessionID)
		request.VRFKeys = append(request.VRFKeys, pending.VRFKey)
		hasVRFKey = hasVRFKey || pending.VRFKey != signature.PublicKey{}
	}
	if !hasVRFKey { // A replica without protocol version 5 cannot decode the list.
		request.VRFKeys = nil
	}
	return request
}

// handleOffsets keeps a share pending unless its proof is valid.
func (i *inventory) handleOffsets(replica signature.PublicKey, response *message.OffsetResponse) {
	n, page := i.node, i.getPage()
	if i.isBusy || len(page) == 0 || replica != i.replica || response.Request.StartIndex != i.request.StartIndex {
		return
	}
	request, authority := i.buildOffsetRequest(), n.options.Authority.GetAuthority()
	i.pending, i.isBusy = i.pending[len(page):], true
	var validIndices []int
	n.loop.Offload(func() {
		for index := range min(len(page), len(response.Proofs)) {
			vrfKey := request.GetVRFKey(index, authority)
			if signature.VerifyVRF(vrfKey, page[index].Input.ComputeDigest(), response.Proofs[index]) {
				validIndices = append(validIndices, index)
			}
		}
	}, func() {
		if n.updateShares(func(t *sharestore.Transaction) (err error) {
			for _, index := range validIndices {
				err = errors.Join(err, n.pending.completeShare(t, page[index], response.Proofs[index]))
			}
			return err
		}) {
			i.requestOffsets()
		}
	})
}

// sendEntries syncs first, so that every listed share survives a power loss.
func (i *inventory) sendEntries() {
	n, response := i.node, &message.Inventory{Request: i.request}
	startIndex := response.Request.StartIndex
	forkIndices, isFollowed, err := n.retention.listForkIndices()
	backup, backupErr := readRetainedBackup(n.options.Database)
	if err = errors.Join(err, backupErr); err != nil {
		n.stopOnError(err)
		return
	}
	if n.shares.IsReconciling() || !isFollowed { // The lost shares are not unrecorded yet.
		startIndex = min(startIndex, n.retention.restoredSize)
		startIndex = slices.Min(append(forkIndices, startIndex))
	}
	branch := &message.InventoryBranch{RestartTerm: n.retention.restartTerm, PinnedSize: n.shares.GetProgress().PinnedSize,
		BackupRoot: backup.prefix.Root, BackupRestartTerm: uint64(backup.branch)}
	if i.request.RequestsBranch {
		response.Branch = branch
	}
	addEntry := func(entry message.InventoryEntry, isAbandoned bool) error {
		if isAbandoned && entry.LedgerIndex > 0 {
			branch.AbandonedIndices = append(branch.AbandonedIndices, uint32(len(response.Entries)))
		}
		response.Entries = append(response.Entries, entry)
		if len(response.Entries) == message.MaxInventoryCount {
			return errInventoryFull
		}
		return nil
	}
	addShares := func(startIndex uint64, isAbandoned bool) func(*sharestore.Entry) error {
		return func(entry *sharestore.Entry) error {
			if entry.LedgerIndex < startIndex {
				return n.ctx.Err()
			}
			return addEntry(message.InventoryEntry{PublicKey: string(entry.PublicKey), Generation: entry.Generation,
				LedgerIndex: entry.LedgerIndex}, isAbandoned)
		}
	}
	n.loop.Offload(func() {
		// A reconciliation moves entries to the unrecorded shares meanwhile, so those are read second.
		err = n.options.Database.Sync()
		if err == nil {
			err = n.shares.ScanEntries(addShares(startIndex, false))
		}
		if err == nil {
			err = n.shares.ScanUnrecorded(nil, addShares(0, true))
		}
		isLostClosing := make(map[message.InventoryEntry]bool)
		if err == nil { // followRecovery moves the lost closings to the highest index.
			err = n.retention.scanClosings(math.MaxUint64, func(entry message.InventoryEntry) error {
				isLostClosing[entry] = true
				return nil
			})
		}
		if err == nil {
			err = n.retention.scanClosings(startIndex, func(entry message.InventoryEntry) error {
				return addEntry(entry, isLostClosing[entry])
			})
		}
	}, func() {
		i.isBusy = false
		if err == nil || errors.Is(err, errInventoryFull) {
			n.options.Sender.Send(i.replica, response)
		} else if n.ctx.Err() == nil {
			n.stopOnError(fmt.Errorf("read the share store: %w", err))
		}
	})
}
