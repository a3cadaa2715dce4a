package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// dropLostAuthorityChanges adopts the authority of a certification quorum of the replicas, if that lacks a change that
// the client or the file beside checkpointPath holds. Fewer replicas must not bring a replaced key back.
func (c *Client) dropLostAuthorityChanges(ctx context.Context, checkpointPath string) error {
	stored := protocol.NewAuthorityTracker(c.authority.GetAuthority().Genesis)
	if checkpointPath != "" {
		if err := authorityfile.LoadChanges(stored, checkpointPath+authorityFileSuffix); err != nil {
			return err
		}
	}
	c.authority.AdvanceTo(stored.GetAuthority())
	known := c.authority.GetAuthority()
	if known.Number == 0 {
		return nil
	}
	current, err := c.waitForQuorumAuthority(ctx)
	if current == nil {
		return err
	}
	if !current.Extends(stored.GetAuthority()) {
		if err := authorityfile.ReplaceFile(current, checkpointPath+authorityFileSuffix); err != nil {
			return err
		}
	}
	if !current.Extends(known) {
		c.authority.ReplaceAuthority(current)
	}
	return nil
}

// ignoreLostAuthorityChanges lets a client with Config.IgnoreCheckpoint verify a restored ledger. It changes no file.
func (c *Client) ignoreLostAuthorityChanges(ctx context.Context) error {
	if c.ignoredFile == nil || c.hasComparedAuthority.Load() {
		return nil
	}
	if err := c.dropLostAuthorityChanges(ctx, ""); err != nil {
		return err
	}
	c.hasComparedAuthority.Store(true)
	return nil
}

// waitForQuorumAuthority calls findQuorumAuthority once the referee serves.
func (c *Client) waitForQuorumAuthority(ctx context.Context) (*protocol.Authority, error) {
	if _, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*protocol.Authority, error) {
		return c.requestAuthority(ctx, service)
	}); err != nil {
		return nil, err
	}
	return c.findQuorumAuthority(ctx), nil
}

// ListReplicaAuthorityChanges is like ListAuthorityChanges for the changes that the replica at an index in
// Config.Endpoints follows, even if it does not serve. After a disaster it may lack some that the client holds.
func (c *Client) ListReplicaAuthorityChanges(ctx context.Context, endpointIndex int) ([][]byte, error) {
	authority, err := c.receiveAuthority(ctx, func(ctx context.Context) error {
		_, err := c.GetReplicaStatus(ctx, endpointIndex)
		return err
	})
	if err != nil {
		return nil, err
	}
	return authority.ListChanges(0), nil
}

func (c *Client) requestAuthority(ctx context.Context, service serviceClient) (*protocol.Authority, error) {
	return c.receiveAuthority(ctx, func(ctx context.Context) error {
		_, err := requestCheckpoint(ctx, service, c.pin.newPin(new(record.Checkpoint)))
		return err
	})
}

// receiveAuthority returns the verified authority of the replica behind call.
func (c *Client) receiveAuthority(ctx context.Context, call func(context.Context) error) (*protocol.Authority, error) {
	changes, err := apilink.RequestAuthorityChanges(ctx, call)
	if err != nil {
		return nil, err
	}
	authority, err := validity.ExtendAuthority(c.authority.GetAuthority().FindByNumber(0), changes...)
	if err != nil {
		return nil, newVerificationError("%w", err)
	}
	return authority, nil
}

// findQuorumAuthority returns nil unless a certification quorum reports one authority. It waits for every response,
// because a late one could record a conflict with an authority that the client has dropped.
func (c *Client) findQuorumAuthority(ctx context.Context) (agreed *protocol.Authority) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	responses, counts := callEndpoints(ctx, c, c.requestAuthority), make(map[protocol.Digest]int)
	for response := range responses {
		if response.err == nil {
			digest := response.result.ComputeDigest()
			if counts[digest]++; counts[digest] == record.CertificationQuorum {
				agreed = response.result
				cancel()
			}
		}
	}
	return agreed
}

// CheckAuthorityConflict fails with ErrVerification if a replica has reported an alternative to one of the client's
// authority changes. The client learns no later change from such a replica.
func (c *Client) CheckAuthorityConflict() error {
	if c.authority.GetConflictNumber() == 0 {
		return nil
	}
	return c.reportAuthorityConflict(newVerificationError("the current authority is unknown"))
}

// reportAuthorityConflict names a conflicting authority change in err, if that is an ErrVerification, and otherwise
// logs it once.
func (c *Client) reportAuthorityConflict(err error) error {
	const advice = "after a disaster recovery, run `keyforge key reconcile --accept-loss` with a profile that lists " +
		"every replica; otherwise see Conflicting changes in administration.md"
	switch number := c.authority.GetConflictNumber(); {
	case number == 0:
	case errors.Is(err, ErrVerification):
		return fmt.Errorf("%w; this client and a replica follow different authority changes with number %d; %s", err,
			number, advice)
	case !c.isConflictLogged.Swap(true):
		slog.Warn("this Keyforge client and a replica follow different authority changes; "+advice, "number", number)
	}
	return err
}
