package apiserver

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// recoveryGuard accepts each authorization once. Its nonce is not stored, since a recovery follows the loss of disks.
type recoveryGuard struct {
	nonce atomic.Uint64
	// restartTerm is that of applied.
	restartTerm atomic.Uint64
	// mutex is held from verifyRecovery to consumeAuthorization, and guards applied, the last request passed to that.
	mutex   sync.Mutex
	applied *keyforgev1.RecoverReplicaRequest
}

func (g *recoveryGuard) consumeAuthorization(request *keyforgev1.RecoverReplicaRequest) {
	if len(request.GetAuthorization()) > 0 {
		g.nonce.Store(0)
		g.restartTerm.Store(request.GetRestartTerm())
		g.applied = request
	}
}

func (g *recoveryGuard) isRepeat(request *keyforgev1.RecoverReplicaRequest) bool {
	return g.applied != nil && proto.Equal(g.applied, request)
}

func (g *recoveryGuard) getNonce() uint64 {
	var random [8]byte
	rand.Read(random[:])
	g.nonce.CompareAndSwap(0, binary.BigEndian.Uint64(random[:])|1)
	return g.nonce.Load()
}

// verifyRecovery checks that a quorum has signed an administrator's request. With a quorum of one, the caller is it.
func (g *recoveryGuard) verifyRecovery(
	authority *protocol.Authority, request *keyforgev1.RecoverReplicaRequest, now time.Time,
) error {
	if len(request.GetAuthorization()) == 0 {
		if authority.AdministratorQuorum == 1 {
			return nil
		}
		return fmt.Errorf("it is missing, and a recovery needs %d administrators", authority.AdministratorQuorum)
	}
	var signed record.SignedAction
	if err := wire.Decode(request.GetAuthorization(), &signed); err != nil {
		return err
	}
	action, isRecovery := signed.Action.(*record.RecoverReferee)
	switch {
	case !isRecovery || action.RestartTerm != request.GetRestartTerm() ||
		!slices.Equal(action.ListIntactReplicas(), request.GetIntact()) || action.RestartTerm != 0 &&
		(action.Size != request.GetLedgerSize() || action.Root.String() != request.GetLedgerRoot()):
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
