package apiserver

import (
	"errors"
	"fmt"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// verifyRecovery checks that a quorum has signed an administrator's request. With a quorum of one, the caller is it.
func verifyRecovery(authority *protocol.Authority, request *keyforgev1.RecoverReplicaRequest, now time.Time) error {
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
	switch action, isRecovery := signed.Action.(*record.RecoverReferee); {
	case !isRecovery || action.RestartTerm != request.GetRestartTerm() ||
		!slices.Equal(action.Intact, request.GetIntact()):
		return errors.New("the administrators signed another action")
	case record.NewTimestamp(now) > signed.Expiry:
		return fmt.Errorf("it expired at %s; sign a new proposal", signed.Expiry)
	}
	return authority.VerifyAdministratorQuorum(signed.ComputeDigest(authority.Genesis.ClusterID), signed.Approvals)
}
