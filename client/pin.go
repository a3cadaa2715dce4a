package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/fileio"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/validity"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

const (
	maxCheckpointFileSize = 4 << 10
	// checkpointSaveDelay bounds how much of the pin a process loses if it ends without Close.
	checkpointSaveDelay = time.Second
)

// checkpointPin holds the largest verified checkpoint. It is safe for concurrent use.
type checkpointPin struct {
	genesis *protocol.Genesis
	// path is empty if the pin is not kept between runs.
	path            string
	latest          atomic.Pointer[validity.Checkpoint]
	saveMutex       sync.Mutex
	isSaveScheduled atomic.Bool
	isClosed        bool // Guarded by saveMutex.
}

func loadCheckpointPin(genesis *protocol.Genesis, path string) (*checkpointPin, error) {
	pin := &checkpointPin{genesis: genesis, path: path}
	saved, err := pin.readCheckpoint()
	pin.latest.Store(saved)
	return pin, err
}

// readCheckpoint returns an empty checkpoint if none is saved.
func (p *checkpointPin) readCheckpoint() (*validity.Checkpoint, error) {
	checkpoint := new(record.Checkpoint)
	if p.path == "" {
		return new(validity.Checkpoint), nil
	}
	data, err := fileio.ReadFile(p.path, maxCheckpointFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return new(validity.Checkpoint), nil
	}
	if err == nil {
		err = json.Unmarshal(data, checkpoint)
	}
	var verified *validity.Checkpoint
	if err == nil {
		verified, err = validity.VerifyCheckpoint(p.genesis, checkpoint)
	}
	if err != nil {
		return nil,
			fmt.Errorf(
				"checkpoint file %s: %w; if it is damaged or from another cluster, delete it, and the next response is pinned",
				p.path, err)
	}
	return verified, nil
}

// scheduleSave saves in the background. After a failure, the next save or closePin tries again.
func (p *checkpointPin) scheduleSave() {
	if p.path == "" || p.isSaveScheduled.Swap(true) {
		return
	}
	time.AfterFunc(checkpointSaveDelay, func() {
		p.saveMutex.Lock()
		defer p.saveMutex.Unlock()
		if !p.isClosed {
			p.isSaveScheduled.Store(false)
			_ = p.saveCheckpoint()
		}
	})
}

// closePin saves for the last time.
func (p *checkpointPin) closePin() error {
	p.saveMutex.Lock()
	defer p.saveMutex.Unlock()
	p.isClosed = true
	if err := p.saveCheckpoint(); err != nil {
		return fmt.Errorf("save the pinned checkpoint: %w", err)
	}
	return nil
}

// saveCheckpoint keeps a larger checkpoint that another process has saved meanwhile.
func (p *checkpointPin) saveCheckpoint() error {
	latest := p.latest.Load().GetSigned()
	if p.path == "" || latest.Size == 0 {
		return nil
	}
	lock, err := fileio.LockFile(p.path + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if saved, err := p.readCheckpoint(); err != nil || saved.GetSize() >= latest.Size {
		return err
	}
	data, err := json.Marshal(&latest)
	if err != nil {
		return err
	}
	return fileio.ReplaceFile(p.path, data, 0o600)
}

// advanceCheckpoint checks that proof's checkpoint extends pinned, and pins it if it is the largest so far.
func (p *checkpointPin) advanceCheckpoint(pinned *record.Checkpoint, proof *keyforgev1.LedgerProof) error {
	received := new(record.Checkpoint)
	if err := wire.Decode(proof.GetCheckpoint(), received); err != nil {
		return newVerificationError("checkpoint: %w", err)
	}
	if latest := p.latest.Load().GetSigned(); received.Size > 0 && received.Size == latest.Size &&
		received.Root == latest.Root {
		return nil
	}
	verified, err := validity.VerifyCheckpoint(p.genesis, received)
	if err != nil {
		return newVerificationError("%w", err)
	}
	if pinned.Size > 0 {
		if err := received.VerifyConsistency(pinned, proof.GetConsistencyProof()); err != nil {
			return p.addResetAdvice(fmt.Errorf("%w: %w; the referee may have been restored from a stale backup",
				ErrLedgerDiverged, err))
		}
	}
	for latest := p.latest.Load(); latest.GetSize() < received.Size && !p.latest.CompareAndSwap(latest, verified); {
		latest = p.latest.Load()
	}
	p.scheduleSave()
	return nil
}

// addResetAdvice appends the next step to an ErrLedgerDiverged.
func (p *checkpointPin) addResetAdvice(err error) error {
	reset := "open a new client"
	if p.path != "" {
		reset = "delete " + p.path
	}
	return fmt.Errorf("%w; if the administrators confirm the restore, check which of your keys the ledger lacks, then %s",
		err, reset)
}

type pinnedResponse interface {
	GetLedger() *keyforgev1.LedgerProof
}

func newPin(checkpoint *record.Checkpoint) *keyforgev1.Pin {
	return &keyforgev1.Pin{Size: checkpoint.Size, Root: checkpoint.Root[:]}
}

// invokePinned is invokeWithRetry for a call whose response must come from a ledger that extends the pinned checkpoint.
func invokePinned[Response pinnedResponse](
	ctx context.Context, c *Client, call func(serviceClient, *keyforgev1.Pin) (Response, error),
) (Response, error) {
	return invokePinnedAt(ctx, c, choosePreferred, call)
}

func invokePinnedAt[Response pinnedResponse](
	ctx context.Context, c *Client, choose replicaChooser, call func(serviceClient, *keyforgev1.Pin) (Response, error),
) (Response, error) {
	var pinned *record.Checkpoint
	response, err := repeatAttempts(ctx, c.replicas, func() (Response, int32, error) {
		pinned = new(c.pin.latest.Load().GetSigned())
		return callReplica(c.replicas, choose, func(service serviceClient) (Response, error) {
			return call(service, newPin(pinned))
		})
	})
	if errors.Is(err, ErrLedgerDiverged) {
		err = c.pin.addResetAdvice(err)
	}
	if err != nil {
		return response, err
	}
	return response, c.pin.advanceCheckpoint(pinned, response.GetLedger())
}
