package apiserver

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// recoveryGuard accepts each authorization once. Its nonce is not stored, since a recovery follows the loss of disks.
type recoveryGuard struct {
	nonce atomic.Uint64
	// mutex is held from verifyRecovery to consumeAuthorization, and guards applied, the last encoded argument of that.
	mutex   sync.Mutex
	applied []byte
}

func (g *recoveryGuard) consumeAuthorization(authorization *record.SignedAction) {
	g.nonce.Store(0)
	g.applied = wire.Encode(authorization)
}

func (g *recoveryGuard) isRepeat(authorization *record.SignedAction) bool {
	return bytes.Equal(g.applied, wire.Encode(authorization))
}

func (g *recoveryGuard) getNonce() uint64 {
	var random [8]byte
	rand.Read(random[:])
	g.nonce.CompareAndSwap(0, binary.BigEndian.Uint64(random[:])|1)
	return g.nonce.Load()
}

// verifyRecovery checks that a quorum of authority has signed a recovery for this process.
func (g *recoveryGuard) verifyRecovery(
	authority *protocol.Authority, signed *record.SignedAction, now time.Time,
) error {
	action, isRecovery := signed.Action.(*record.RecoverLedger)
	switch {
	case !isRecovery:
		return errors.New("the administrators signed another action")
	case record.NewTimestamp(now) > signed.Expiry:
		return fmt.Errorf("it expired at %s; sign a new proposal", signed.Expiry)
	}
	digest := signed.ComputeDigest(authority.Genesis.ClusterID)
	if err := authority.VerifyAdministratorQuorum(digest, signed.Approvals); err != nil {
		return err
	}
	if nonce := g.nonce.Load(); nonce == 0 || !slices.Contains(action.Nonces, nonce) {
		return errors.New("this replica has used it, or has restarted since it was proposed; sign a new proposal")
	}
	return nil
}
