package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
)

// resubmitLostChanges gives replicas that do not serve the predecessors of proposal that a disaster has lost, and
// reports whether they have adopted those. It acts only if proposal or one of those replaces a replica's key: a
// recovery needs the keys of all replicas, and the profile can drop a lost change only after the recovery.
func (c *adminInvocation) resubmitLostChanges(ctx context.Context, proposal *administration.Proposal) bool {
	change := getAuthorityChange(proposal)
	if change == nil {
		return false
	}
	known := c.getAuthority()
	if proposal.GetAuthority().Extends(known) { // Another profile may have written proposal.
		known = proposal.GetAuthority()
	}
	previous := known.FindByNumber(change.Number - 1)
	replacesReplicaKey := slices.ContainsFunc(change.Nodes, func(node protocol.Party) bool {
		return protocol.FindPartyByName(c.genesis.Referees, node.Name) >= 0
	})
	if previous == nil || !replacesReplicaKey && slices.Equal(previous.Referees, c.genesis.Referees) {
		return false
	}
	followed := c.findFollowedAuthority(ctx)
	if followed == nil || !previous.Extends(followed) || previous.Number == followed.Number ||
		!replacesReplicaKey && slices.Equal(previous.Referees, followed.Referees) ||
		c.client.CheckAuthorityConflict() != nil {
		return false
	}
	for offset, encoded := range previous.ListChanges(followed.Number) {
		fmt.Fprintf(c.stderr, "note: the replicas lack authority change %d; submitting it again\n",
			int(followed.Number)+offset+1)
		signed := new(record.SignedAction)
		_ = wire.Decode(encoded, signed) // The client has verified it.
		attempt, cancel := context.WithTimeout(ctx, min(c.timeout, replicaProbeTimeout))
		// Without a leader this fails, although the replicas adopt the change.
		_, _ = c.client.SubmitAdminAction(attempt, administration.NewAction(signed).Encode())
		cancel()
	}
	followed = c.findFollowedAuthority(ctx)
	return followed != nil && followed.Extends(previous)
}

// findFollowedAuthority returns the longest authority that a replica reports, or nil if none responds.
func (c *adminInvocation) findFollowedAuthority(ctx context.Context) (longest *protocol.Authority) {
	ctx, cancel := context.WithTimeout(ctx, min(c.timeout, replicaProbeTimeout))
	defer cancel()
	authorities := make([]*protocol.Authority, c.client.GetEndpointCount())
	var probes sync.WaitGroup
	for endpoint := range authorities {
		probes.Go(func() {
			if changes, err := c.client.ListReplicaAuthorityChanges(ctx, endpoint); err == nil {
				// The client has verified the changes.
				authorities[endpoint], _ = validity.ExtendAuthority(c.genesis.GetAuthority(), changes...)
			}
		})
	}
	probes.Wait()
	for _, authority := range authorities {
		if authority != nil && (longest == nil || authority.Number > longest.Number) {
			longest = authority
		}
	}
	return longest
}
