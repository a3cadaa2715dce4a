package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	checkpointCacheSize = 256
	// checkpointSaveDelay bounds how much of the pin a process loses if it ends without Close.
	checkpointSaveDelay = time.Second
)

// checkpointPin holds the largest verified checkpoint. It is safe for concurrent use.
type checkpointPin struct {
	authority protocol.AuthoritySource
	tenant    *tenantIdentity
	// verified holds recent checkpoints by digest, since concurrent responses share them.
	verified *lru.Cache[protocol.Digest, *validity.CertifiedCheckpoint]
	file     *checkpointFile
	latest   atomic.Pointer[record.Checkpoint]
	// confirmed holds the saved checkpoints that latest is known to extend.
	confirmed *lru.Cache[ledgerPrefix, struct{}]
	// resetID is the savedCheckpoint.ResetID of the last file that latest is known to extend.
	resetID atomic.Pointer[string]
	// confirmationSlot lets one request at a time confirm saved checkpoints.
	confirmationSlot          chan struct{}
	isSaveScheduled, isClosed atomic.Bool

	saveMutex sync.Mutex
	// lastSaved is the last value of latest that was loaded or saved, and lastSavedResetID that of resetID then.
	lastSaved        *record.Checkpoint
	lastSavedResetID string
	isSaveFailing    bool
}

func loadCheckpointPin(
	authority *protocol.AuthorityTracker, tenant *tenantIdentity, state *stateFile,
) (*checkpointPin, error) {
	pin := &checkpointPin{authority: authority, tenant: tenant, file: &checkpointFile{authority: authority, state: state},
		confirmationSlot: make(chan struct{}, 1)}
	// The sizes are positive.
	pin.verified, _ = lru.New[protocol.Digest, *validity.CertifiedCheckpoint](checkpointCacheSize)
	pin.confirmed, _ = lru.New[ledgerPrefix, struct{}](checkpointCacheSize)
	saved, err := pin.file.readCheckpoint()
	if err != nil {
		return nil, err
	}
	pin.restartFrom(&saved.Checkpoint, saved.ResetID)
	return pin, nil
}

// restartFrom pins the checkpoint that the file holds. The caller holds saveMutex, unless p is new.
func (p *checkpointPin) restartFrom(saved *record.Checkpoint, resetID string) {
	p.lastSaved, p.lastSavedResetID = saved, resetID
	p.latest.Store(saved)
	p.resetID.Store(&resetID)
	p.confirmed.Purge()
	p.confirmed.Add(getPrefix(saved), struct{}{})
}

// scheduleSave saves in the background, and repeats that until it succeeds.
func (p *checkpointPin) scheduleSave() {
	if p.file.state == nil || p.isSaveScheduled.Swap(true) {
		return
	}
	time.AfterFunc(checkpointSaveDelay, func() {
		p.saveMutex.Lock()
		defer p.saveMutex.Unlock()
		if p.isClosed.Load() {
			return
		}
		p.isSaveScheduled.Store(false)
		err := p.saveCheckpoint()
		if err != nil {
			p.scheduleSave()
		}
		if err != nil && !p.isSaveFailing {
			slog.Warn("the Keyforge checkpoint is not saved; retrying", "path", p.file.getBasePath(), "error", err)
		} else if err == nil && p.isSaveFailing {
			slog.Info("the Keyforge checkpoint is saved again", "path", p.file.getBasePath())
		}
		p.isSaveFailing = err != nil
	})
}

// closePin saves for the last time.
func (p *checkpointPin) closePin() error {
	p.saveMutex.Lock()
	defer p.saveMutex.Unlock()
	p.isClosed.Store(true)
	if err := p.saveCheckpoint(); err != nil {
		return fmt.Errorf("save the pinned checkpoint: %w", err)
	}
	return nil
}

// saveCheckpoint saves each checkpoint once per reset, so that it does not undo a deletion of the file.
func (p *checkpointPin) saveCheckpoint() error {
	// confirmSaved stores resetID after latest, so latest extends the file with this ID.
	resetID := *p.resetID.Load()
	latest := p.latest.Load()
	if p.file.state == nil || latest == p.lastSaved && resetID == p.lastSavedResetID {
		return nil
	}
	p.confirmed.Add(getPrefix(latest), struct{}{})
	err := p.file.advanceCheckpoint(latest, resetID, p.isConfirmed)
	if err == nil {
		p.lastSaved, p.lastSavedResetID = latest, resetID
	}
	return err
}

func (p *checkpointPin) isConfirmed(prefix ledgerPrefix) bool {
	_, found := p.confirmed.Get(prefix)
	return found
}

// getPinned returns the pin for one attempt at service. It extends every checkpoint that other processes have saved.
func (p *checkpointPin) getPinned(ctx context.Context, service serviceClient) (*record.Checkpoint, error) {
	saved, err := p.file.readCheckpoint()
	if err != nil {
		return nil, err
	}
	if len(p.listUnconfirmed(saved)) > 0 {
		if err := p.confirmSaved(ctx, service, saved); err != nil {
			return nil, err
		}
	}
	return p.latest.Load(), nil
}

func (p *checkpointPin) listUnconfirmed(saved *savedCheckpoint) []ledgerPrefix {
	if saved.ResetID != *p.resetID.Load() {
		return saved.listPrefixes()
	}
	return slices.DeleteFunc(saved.listPrefixes(), p.isConfirmed)
}

// confirmSaved checks that the ledger of service extends latest and saved, and then advances latest beyond them.
func (p *checkpointPin) confirmSaved(ctx context.Context, service serviceClient, saved *savedCheckpoint) error {
	select {
	case p.confirmationSlot <- struct{}{}:
		defer func() { <-p.confirmationSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	prefixes := p.listUnconfirmed(saved)
	if len(prefixes) == 0 {
		return nil
	}
	prefixes = append(prefixes, getPrefix(p.latest.Load()))
	slices.SortFunc(prefixes, func(a, b ledgerPrefix) int { return cmp.Compare(a.Size, b.Size) })
	current, err := p.fetchCommonExtension(ctx, service, slices.Compact(slices.Clone(prefixes)))
	if err != nil {
		return err
	}
	p.raiseLatest(current)
	for _, prefix := range prefixes {
		p.confirmed.Add(prefix, struct{}{})
	}
	p.resetID.Store(&saved.ResetID)
	p.scheduleSave() // A save under the previous resetID has left the file unchanged.
	return nil
}

// fetchCommonExtension returns a checkpoint that extends all prefixes, which ascend in size. A request has one pin.
// If every request returns the same checkpoint, as in an outage of the witnesses, that needs no read lease. Otherwise
// the leases order the responses, and a restore in between that keeps the last prefix keeps them all.
func (p *checkpointPin) fetchCommonExtension(
	ctx context.Context, service serviceClient, prefixes []ledgerPrefix,
) (current *validity.CertifiedCheckpoint, err error) {
	isUnchanged := true
	for index := 0; index < len(prefixes) && isUnchanged; index++ {
		previous := current
		if current, err = p.fetchCheckpoint(ctx, service, prefixes[index], true); err != nil {
			return nil, err
		}
		isUnchanged = previous == nil || getPrefix(previous.GetSigned()) == getPrefix(current.GetSigned())
	}
	for index := 0; index < len(prefixes) && !isUnchanged; index++ {
		if current, err = p.fetchCheckpoint(ctx, service, prefixes[index], false); err != nil {
			return nil, err
		}
	}
	return current, nil
}

// requestCheckpoint asks for the proof of a replica's whole ledger, and for no record. Every role may.
func requestCheckpoint(
	ctx context.Context, service serviceClient, pin *keyforgev1.Pin,
) (*keyforgev1.ListVerdictsResponse, error) {
	return service.ListVerdicts(ctx, &keyforgev1.ListVerdictsRequest{AfterLedgerIndex: afterAllVerdicts, Pin: pin})
}

// fetchCheckpoint returns the checkpoint of the ledger of service, which must extend prefix. It pins nothing.
// With acceptsStale it needs no read lease, and a recovery may have replaced that ledger.
func (p *checkpointPin) fetchCheckpoint(
	ctx context.Context, service serviceClient, prefix ledgerPrefix, acceptsStale bool,
) (*validity.CertifiedCheckpoint, error) {
	pinned := &record.Checkpoint{Size: prefix.Size, Root: prefix.Root}
	response, err := service.ListVerdicts(ctx, &keyforgev1.ListVerdictsRequest{AfterLedgerIndex: afterAllVerdicts,
		Pin: p.newPin(pinned), OnlyPinProof: acceptsStale})
	if isUnknownFieldRefusal(err) {
		response, err = requestCheckpoint(ctx, service, p.newPin(pinned))
	}
	if err != nil {
		return nil, err
	}
	return p.verifyCheckpoint(pinned, response.GetLedger())
}

// advanceCheckpoint is verifyCheckpoint, and pins the result if it is the largest so far.
func (p *checkpointPin) advanceCheckpoint(
	pinned *record.Checkpoint, proof *keyforgev1.LedgerProof,
) (*validity.CertifiedCheckpoint, error) {
	verified, err := p.verifyCheckpoint(pinned, proof)
	if err == nil {
		p.raiseLatest(verified)
	}
	return verified, err
}

// ensureSavable follows advanceCheckpoint, before a call returns, and fails unless a later save will include latest.
// If another process has reset the file during the call, it confirms that file.
func (p *checkpointPin) ensureSavable(ctx context.Context, service serviceClient) error {
	saved, err := p.file.readCheckpoint()
	if err == nil && saved.ResetID != "" && saved.ResetID != *p.resetID.Load() {
		err = p.confirmSaved(ctx, service, saved)
	}
	if p.isClosed.Load() {
		return ErrClosed
	}
	return err
}

func (p *checkpointPin) raiseLatest(verified *validity.CertifiedCheckpoint) {
	for latest := p.latest.Load(); latest.Size < verified.GetSize(); latest = p.latest.Load() {
		if p.latest.CompareAndSwap(latest, verified.GetSigned()) {
			p.scheduleSave()
		}
	}
}

// verifyCheckpoint checks that proof's checkpoint is certified and extends pinned. One replica can cause any of its
// errors, so they all wrap ErrVerification.
func (p *checkpointPin) verifyCheckpoint(
	pinned *record.Checkpoint, proof *keyforgev1.LedgerProof,
) (_ *validity.CertifiedCheckpoint, err error) {
	received := new(record.Checkpoint)
	if err := wire.Decode(proof.GetCheckpoint(), received); err != nil {
		return nil, newVerificationError("checkpoint: %w", err)
	}
	digest := received.ComputeDigest(p.authority.GetAuthority().Genesis.ClusterID)
	verified, isCached := p.verified.Get(digest)
	if !isCached {
		verified, err = validity.VerifyCertifiedCheckpoint(p.authority, received, record.CertificationQuorum)
		if err != nil && len(received.Approvals) == 1 {
			return nil, newVerificationError("%w; a referee before protocol version 3 sends only one signature; %s", err,
				upgradeAdvice)
		} else if err != nil {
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
	return verified, nil
}

// addResetAdvice appends the next step to an ErrLedgerDiverged.
func (p *checkpointPin) addResetAdvice(err error) error {
	reset := "open a new client"
	if p.file.state != nil {
		reset = "restart the programs that use " + p.file.getBasePath()
	}
	return fmt.Errorf("%w; if the administrators confirm the restore, find the keys that the ledger lacks with "+
		"`keyforge key reconcile`, repeat that with --accept-loss, and %s", err, reset)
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
) (result Result, err error) {
	if err := c.ignoreLostAuthorityChanges(ctx); err != nil {
		return result, err
	}
	result, err = repeatAttempts(ctx, c.replicas, func() (Result, int32, error) {
		return callReplica(c.replicas, choose, func(service serviceClient) (zero Result, _ error) {
			pinned, err := c.pin.getPinned(ctx, service)
			if err != nil {
				return zero, err
			}
			response, err := call(service, c.pin.newPin(pinned))
			if err != nil {
				return zero, checkNotFound(ctx, err)
			}
			checkpoint, err := c.pin.advanceCheckpoint(pinned, response.GetLedger())
			if err == nil {
				err = c.pin.ensureSavable(ctx, service)
			}
			if err != nil {
				return zero, err
			}
			return verify(response, checkpoint)
		})
	})
	if errors.Is(err, ErrLedgerDiverged) {
		err = c.pin.addResetAdvice(err)
	}
	return result, c.reportAuthorityConflict(err)
}
