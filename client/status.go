package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// leaderStatusTimeout covers a replica's attempt to forward a request, and the leader's read barrier.
const leaderStatusTimeout = 3 * time.Second

// GetStatus returns the leader's view of the cluster or, if no leader is reachable, that of another replica. The ledger
// that the response describes is current only if it is Ready or Serving. It then shows every ejection that two
// replicas list, or has a problem that says why they have not confirmed that.
func (c *Client) GetStatus(ctx context.Context) (*keyforgev1.GetStatusResponse, error) {
	status, err := c.readStatus(ctx, nil)
	if err != nil || !isCurrentStatus(status) {
		return status, err
	}
	limited, cancel := context.WithTimeout(ctx, leaderStatusTimeout)
	defer cancel()
	ejectedNames, err := c.listEjectedOperators(limited)
	if err != nil {
		status.Problems = append(status.Problems, &keyforgev1.Problem{
			Description: fmt.Sprintf("no second replica has confirmed this status: %v", err),
			Remedy:      "repeat it, or compare the replicas with `keyforge status --endpoint`"})
	} else if checkEjections(status, ejectedNames) != nil { // A verdict may have followed the first response.
		return c.readStatus(ctx, ejectedNames)
	}
	return status, nil
}

// readStatus returns a status that passes checkEjections.
func (c *Client) readStatus(ctx context.Context, ejectedNames []string) (*keyforgev1.GetStatusResponse, error) {
	return invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*keyforgev1.GetStatusResponse, error) {
		status, err := service.GetStatus(ctx, new(keyforgev1.GetStatusRequest))
		if err != nil {
			return nil, err
		} else if !isLeaderStatus(status) {
			status = cmp.Or(c.findLeaderStatus(ctx), status)
		}
		if err := checkEjections(status, ejectedNames); err != nil {
			return nil, err
		}
		return status, nil
	})
}

func isCurrentStatus(status *keyforgev1.GetStatusResponse) bool {
	return status.GetReady() || status.GetServing()
}

// checkEjections refuses a current status that omits one of ejectedNames.
func checkEjections(status *keyforgev1.GetStatusResponse, ejectedNames []string) error {
	isShown := make(map[string]bool)
	for _, operator := range status.GetOperators() {
		isShown[operator.GetName()] = operator.GetState() == keyforgev1.OperatorState_OPERATOR_STATE_EJECTED
	}
	for index, name := range ejectedNames {
		if isCurrentStatus(status) && (!isShown[name] || status.GetVerdictCount() <= uint64(index)) {
			return newVerificationError("the status in the name of %q omits the verdict against %q, which two replicas list",
				status.GetReplica(), name)
		}
	}
	return nil
}

func isLeaderStatus(status *keyforgev1.GetStatusResponse) bool {
	return status.GetLeader() == status.GetReplica()
}

// findLeaderStatus asks all replicas at once, and returns nil unless one obtains the leader's status.
func (c *Client) findLeaderStatus(ctx context.Context) *keyforgev1.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, leaderStatusTimeout)
	defer cancel()
	responses := make(chan *keyforgev1.GetStatusResponse, len(c.replicas.links))
	for _, link := range c.replicas.links {
		go func() {
			status, _ := link.Service.GetStatus(ctx, new(keyforgev1.GetStatusRequest)) // Another replica may respond.
			responses <- status
		}()
	}
	for range cap(responses) {
		if status := <-responses; status != nil && isLeaderStatus(status) {
			return status
		}
	}
	return nil
}

// GetReplicaStatus returns the own view of the replica at an index in Config.Endpoints. It does not retry.
func (c *Client) GetReplicaStatus(ctx context.Context, endpointIndex int) (*keyforgev1.GetStatusResponse, error) {
	service, err := c.getEndpointService(endpointIndex)
	if err != nil {
		return nil, err
	}
	status, err := service.GetStatus(ctx, &keyforgev1.GetStatusRequest{Local: true})
	return status, unwrapRefusal(err)
}

// GetReplicaConsistencyProof returns the unverified proof that the ledger of the replica at an index in
// Config.Endpoints extends its first prefixSize entries.
func (c *Client) GetReplicaConsistencyProof(ctx context.Context, endpointIndex int, prefixSize uint64) ([]byte, error) {
	service, err := c.getEndpointService(endpointIndex)
	if err != nil {
		return nil, err
	}
	status, err := service.GetStatus(ctx, &keyforgev1.GetStatusRequest{Local: true, PrefixSize: prefixSize})
	return status.GetConsistencyProof(), classifyEndpointError(err)
}

// GetSession returns the progress or outcome of the session with a hex ID.
func (c *Client) GetSession(ctx context.Context, sessionID string) (*keyforgev1.Session, error) {
	if err := new(protocol.SessionID).UnmarshalText([]byte(sessionID)); err != nil {
		return nil, newArgumentError(err)
	}
	return c.requestSession(ctx, &keyforgev1.GetSessionRequest{SessionId: sessionID})
}

// GetVaultSession returns the vault's queued request or open session or, if it has none, its latest session.
func (c *Client) GetVaultSession(ctx context.Context, vaultID string) (*keyforgev1.Session, error) {
	if err := protocol.ValidateVaultID(vaultID); err != nil {
		return nil, newArgumentError(err)
	}
	return c.requestSession(ctx, &keyforgev1.GetSessionRequest{VaultId: vaultID})
}

func (c *Client) requestSession(
	ctx context.Context, request *keyforgev1.GetSessionRequest,
) (*keyforgev1.Session, error) {
	response, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*keyforgev1.GetSessionResponse, error) {
		return service.GetSession(ctx, request)
	})
	return checkResponse(ctx, c, response.GetSession(), err)
}

func (c *Client) getEndpointService(endpointIndex int) (serviceClient, error) {
	if endpointIndex < 0 || endpointIndex >= c.replicas.endpointCount {
		return nil, newArgumentError(fmt.Errorf("endpointIndex is %d, expected 0 to %d", endpointIndex,
			c.replicas.endpointCount-1))
	}
	return c.replicas.links[endpointIndex].Service, nil
}

// GetEndpointCount returns the length of Config.Endpoints.
func (c *Client) GetEndpointCount() int { return c.replicas.endpointCount }

// GetPinnedCheckpoint returns the result of GetPinnedSize with the Merkle root of those entries.
func (c *Client) GetPinnedCheckpoint() (size uint64, root [32]byte) {
	latest := c.pin.latest.Load()
	return latest.Size, latest.Root
}

// GetPinnedSize returns the number of ledger entries that this client knows to be committed.
func (c *Client) GetPinnedSize() uint64 { return c.pin.latest.Load().Size }
