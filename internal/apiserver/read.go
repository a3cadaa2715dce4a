package apiserver

import (
	"context"
	"errors"
	"sync"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

const (
	barrierTimeout = 2 * time.Second
	// maxCachedProofAge is the most entries by which the pin of a cached proof is behind its view.
	maxCachedProofAge = 1024
	defaultPageSize   = 100
	maxPageSize       = 500
)

// signedView is a view's checkpoint, with the proofs that callers have asked for.
type signedView struct {
	view       *ledger.View
	checkpoint *ledger.Checkpoint
	encoded    []byte
	proofs     sync.Map // From a pinned size to its *keyforgev1.LedgerProof.
}

func (s *server) waitForReadBarrier(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, barrierTimeout))
	defer cancel()
	err := s.Backend.WaitForReadBarrier(limited)
	if errors.Is(err, ErrNotLeader) || errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return s.newQuorumRefusal(errNoLeader)
	}
	return err
}

// readLedger returns a view that holds every record that was committed before the call, and its proof for pin.
func (s *server) readLedger(ctx context.Context, pin *keyforgev1.Pin) (*ledger.View, *keyforgev1.LedgerProof, error) {
	if err := s.waitForReadBarrier(ctx); err != nil {
		return nil, nil, err
	}
	view, origin := s.Backend.GetView(), getCaller(ctx)
	if err := s.resolveCaller(&origin, view); err != nil {
		return nil, nil, err
	}
	proof, err := s.proveView(view, pin)
	return view, proof, err
}

func (s *server) signView(view *ledger.View) (*signedView, error) {
	if signed := s.checkpoint.Load(); signed != nil && signed.view == view {
		return signed, nil
	}
	checkpoint, err := view.SignCheckpoint(s.Keys.SigningKey)
	if err != nil {
		return nil, err
	}
	signed := &signedView{view: view, checkpoint: checkpoint, encoded: wire.Encode(checkpoint)}
	s.checkpoint.Store(signed)
	return signed, nil
}

// proveView returns nil for a nil pin. The view must be current, or a newer pin would be reported as lost data.
func (s *server) proveView(view *ledger.View, pin *keyforgev1.Pin) (*keyforgev1.LedgerProof, error) {
	if pin == nil {
		return nil, nil
	}
	if pin.GetSize() > view.Size {
		return nil, newRefusal(keyforgev1.Reason_REASON_LEDGER_BEHIND,
			"the ledger has %d entries, but this client has seen %d: the referee was restored from a stale backup", view.Size, pin.GetSize())
	}
	signed, err := s.signView(view)
	if err != nil {
		return nil, err
	}
	if cached, found := signed.proofs.Load(pin.GetSize()); found {
		return cached.(*keyforgev1.LedgerProof), nil
	}
	proof := &keyforgev1.LedgerProof{Checkpoint: signed.encoded}
	if pin.GetSize() > 0 {
		if proof.ConsistencyProof, err = view.ProveConsistency(pin.GetSize()); err != nil {
			return nil, err
		}
	}
	// Clients pin recent sizes, so caching only those bounds the map.
	if view.Size-pin.GetSize() < maxCachedProofAge {
		signed.proofs.Store(pin.GetSize(), proof)
	}
	return proof, nil
}

func parsePageSize(requested uint32) (int, error) {
	if requested > maxPageSize {
		return 0, newArgumentRefusal("page_size is %d, expected at most %d", requested, maxPageSize)
	}
	if requested == 0 {
		return defaultPageSize, nil
	}
	return int(requested), nil
}

// convertNotFound turns ledger.ErrNotFound into a refusal with this message.
func convertNotFound(err error, format string, arguments ...any) error {
	if errors.Is(err, ledger.ErrNotFound) {
		return newRefusal(keyforgev1.Reason_REASON_NOT_FOUND, format, arguments...)
	}
	return err
}
