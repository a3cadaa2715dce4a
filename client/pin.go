package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	checkpointCacheSize   = 256
	maxCheckpointFileSize = 4 << 10
	// checkpointSaveDelay bounds how much of the pin a process loses if it ends without Close.
	checkpointSaveDelay = time.Second
)

// checkpointPin holds the largest verified checkpoint. It is safe for concurrent use.
type checkpointPin struct {
	authority protocol.AuthoritySource
	tenant    *tenantIdentity
	// verified holds recent checkpoints by digest, since concurrent responses share them.
	verified *lru.Cache[protocol.Digest, *validity.CertifiedCheckpoint]
	// path is empty if the pin is not kept between runs.
	path            string
	latest          atomic.Pointer[record.Checkpoint]
	saveMutex       sync.Mutex
	isSaveScheduled atomic.Bool
	isClosed        bool // Guarded by saveMutex.
}

func loadCheckpointPin(
	authority protocol.AuthoritySource, tenant *tenantIdentity, path string,
) (*checkpointPin, error) {
	pin := &checkpointPin{authority: authority, tenant: tenant, path: path}
	pin.verified, _ = lru.New[protocol.Digest, *validity.CertifiedCheckpoint](checkpointCacheSize) // The size is positive.
	saved, err := pin.readCheckpoint()
	pin.latest.Store(saved)
	return pin, err
}

// readCheckpoint returns an empty checkpoint if none is saved.
func (p *checkpointPin) readCheckpoint() (*record.Checkpoint, error) {
	checkpoint := new(record.Checkpoint)
	if p.path == "" {
		return checkpoint, nil
	}
	data, err := fileio.ReadFile(p.path, maxCheckpointFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return checkpoint, nil
	}
	if err == nil {
		err = json.Unmarshal(data, checkpoint)
	}
	if err == nil {
		// An earlier release saved one signature.
		err = p.authority.GetAuthority().VerifyHistorical(func(authority *protocol.Authority) error {
			_, err := validity.VerifyCheckpoint(authority, checkpoint)
			return err
		})
	}
	if err != nil {
		return nil,
			fmt.Errorf(
				"checkpoint file %s: %w; if it is damaged or from another cluster, delete it, and the next response is pinned",
				p.path, err)
	}
	return checkpoint, nil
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
	latest := p.latest.Load()
	if p.path == "" || latest.Size == 0 {
		return nil
	}
	lock, err := fileio.LockFile(p.path + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if saved, err := p.readCheckpoint(); err != nil || saved.Size >= latest.Size {
		return err
	}
	data, err := json.Marshal(latest)
	if err != nil {
		return err
	}
	return fileio.ReplaceFile(p.path, data, 0o600)
}

// advanceCheckpoint checks that proof's checkpoint is certified and extends pinned, and pins it if it is the largest
// so far. One replica can cause any of its errors, so they all wrap ErrVerification.
func (p *checkpointPin) advanceCheckpoint(
	pinned *record.Checkpoint, proof *keyforgev1.LedgerProof,
) (_ *validity.CertifiedCheckpoint, err error) {
	received := new(record.Checkpoint)
	if err := wire.Decode(proof.GetCheckpoint(), received); err != nil {
		return nil, newVerificationError("checkpoint: %w", err)
	}
	digest := received.ComputeDigest(p.authority.GetAuthority().Genesis.ClusterID)
	verified, isCached := p.verified.Get(digest)
	if !isCached {
		if verified, err = validity.VerifyCertifiedCheckpoint(p.authority, received, record.CertificationQuorum); err != nil {
			return nil, newVerificationError("%w", err)
		}
		p.verified.Add(digest, verified)
	}
	if pinned.Size > 0 {
		if err := received.VerifyConsistency(pinned, proof.GetConsistencyProof()); err != nil {
			return nil, newVerificationError("%w: %w; the referee may have been restored from a stale backup",
				ErrLedgerDiverged, err)
		}
	}
	for latest := p.latest.Load(); latest.Size < received.Size; latest = p.latest.Load() {
		if p.latest.CompareAndSwap(latest, verified.GetSigned()) {
			p.scheduleSave()
		}
	}
	return verified, nil
}

// ResetCheckpoint forgets the pinned checkpoint and deletes its file, so that the client accepts a ledger that was
// restored from a backup. Call it while no request runs, once you know which of your keys that ledger lacks.
func (c *Client) ResetCheckpoint() error {
	p := c.pin
	p.saveMutex.Lock()
	defer p.saveMutex.Unlock()
	p.latest.Store(new(record.Checkpoint))
	c.keys.Purge() // The restored ledger repeats the ledger indices that identify cached keys.
	if p.path == "" {
		return nil
	}
	if err := os.Remove(p.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// addResetAdvice appends the next step to an ErrLedgerDiverged.
func (p *checkpointPin) addResetAdvice(err error) error {
	reset := "open a new client"
	if p.path != "" {
		reset = "repeat that with --accept-loss, or delete " + p.path
	}
	return fmt.Errorf("%w; if the administrators confirm the restore, find the keys that the ledger lacks with "+
		"`keyforge key reconcile`, then %s", err, reset)
}

type pinnedResponse interface {
	GetLedger() *keyforgev1.LedgerProof
}

func (p *checkpointPin) newPin(checkpoint *record.Checkpoint) *keyforgev1.Pin {
	return &keyforgev1.Pin{Size: checkpoint.Size, Root: checkpoint.Root[:], Certified: true,
		ProveTenant: p.tenant.name.Load() == nil}
}

// invokePinned is invokeWithRetry for a call whose response must come from a ledger that extends the pinned checkpoint.
func invokePinned[Response pinnedResponse](
	ctx context.Context, c *Client, call func(serviceClient, *keyforgev1.Pin) (Response, error),
) (Response, error) {
	return invokeCertified(ctx, c, choosePreferred, call,
		func(response Response, _ *validity.CertifiedCheckpoint) (Response, error) { return response, nil })
}

// invokeCertified is invokePinned for a response whose records verify checks against its checkpoint.
// After an ErrVerification, the call moves to another replica.
func invokeCertified[Response pinnedResponse, Result any](
	ctx context.Context, c *Client, choose replicaChooser, call func(serviceClient, *keyforgev1.Pin) (Response, error),
	verify func(Response, *validity.CertifiedCheckpoint) (Result, error),
) (Result, error) {
	result, err := repeatAttempts(ctx, c.replicas, func() (Result, int32, error) {
		return callReplica(c.replicas, choose, func(service serviceClient) (zero Result, _ error) {
			pinned := c.pin.latest.Load()
			response, err := call(service, c.pin.newPin(pinned))
			if err != nil {
				return zero, err
			}
			checkpoint, err := c.pin.advanceCheckpoint(pinned, response.GetLedger())
			if err != nil {
				return zero, err
			}
			return verify(response, checkpoint)
		})
	})
	if errors.Is(err, ErrLedgerDiverged) {
		err = c.pin.addResetAdvice(err)
	}
	return result, err
}
