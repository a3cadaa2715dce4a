package client

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// unreachableChainService fails every read of the spending key's status.
type unreachableChainService struct {
	*scriptedService
	failureCount atomic.Int32
}

func (s *unreachableChainService) GetSpendingKey(
	context.Context, *keyforgev1.GetSpendingKeyRequest,
) (*SpendingKeyStatus, error) {
	s.failureCount.Add(1)
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("connection refused"))
}

func TestPendingChainNeedsOnlyOneEndpoint(t *testing.T) {
	f := newForgeryFixture(t)
	status := f.reportOwnChain()
	status.PendingKey, status.PendingRecoveryKey, status.RecoveryKey = status.GetActiveKey(), status.GetRecoveryKey(), ""
	requireErrorText(t, f.client.chains.saveChain(protocoltest.Require(convertChain(status))), "")
	unreachable := &unreachableChainService{scriptedService: &f.scriptedService}
	f.client.replicas.endpointCount, f.client.replicas.links[0].Service = 2, unreachable
	f.IssueKey("vault", group.Ed25519)
	f.addResponse("vault", 0)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	requireErrorText(t, getError(f.client.GetKey(ctx, "vault")), "")
	if unreachable.failureCount.Load() == 0 {
		t.Error("the client did not call the unreachable endpoint")
	}
}

func TestStatusNeedsNoWritableChainFileAfterACertificateRotation(t *testing.T) {
	f := newForgeryFixture(t)
	rotateCertificate(t, f)
	lockPath := f.client.chains.file.basePath + lockFileSuffix
	requireErrorText(t, errors.Join(os.RemoveAll(lockPath), os.Symlink("missing/lock", lockPath)), "")
	requireErrorText(t, getError(f.client.GetSpendingKey(t.Context())), "")
	requireErrorText(t, f.client.chains.saveChain(f.client.GetTrustedChain()), "save the credential chain")
}
