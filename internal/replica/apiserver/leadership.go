package apiserver

import (
	"context"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// transferTimeout covers the time for which a leader tries a transfer, and the election.
const transferTimeout = 3 * time.Second

// TransferLeader implements keyforgev1.KeyforgeServiceHandler.
func (s *server) TransferLeader(
	ctx context.Context, request *keyforgev1.TransferLeaderRequest,
) (*keyforgev1.TransferLeaderResponse, error) {
	if err := requireAdministrator(ctx); err != nil {
		return nil, err
	}
	return serveOnLeader(ctx, s, request, s.transferOwnLeadership, serviceClient.TransferLeader)
}

func (s *server) transferOwnLeadership(
	ctx context.Context, request *keyforgev1.TransferLeaderRequest,
) (*keyforgev1.TransferLeaderResponse, error) {
	name, ownName := request.GetTarget(), s.getReplicaName(s.ownIndex)
	target := slices.IndexFunc(s.Genesis.Referees, func(party protocol.Party) bool { return party.Name == name })
	leader, isKnown := s.Backend.GetLeader()
	if isKnown && name == "" && request.GetSource() == "" {
		request.Source = s.getReplicaName(leader) // serveOnLeader repeats request after the transfer that it causes.
	}
	switch {
	case target < 0 && name != "":
		return nil, refusal.New(refusal.InvalidArgument, "target is %q, which is not a referee of the genesis", name)
	case !isKnown || leader != s.ownIndex:
		return nil, refusal.ErrNotLeader
	case request.GetSource() != "" && request.GetSource() != ownName:
		return &keyforgev1.TransferLeaderResponse{Leader: ownName}, s.confirmLeadership(ctx)
	}
	target, err := s.Backend.TransferLeadership(target)
	if err != nil {
		return nil, err
	}
	for deadline := time.After(getResponseTimeout(ctx, transferTimeout)); ; {
		if leader, isKnown := s.Backend.GetLeader(); isKnown && leader == target {
			// The target leads only once it has applied an entry of its term. An error does not undo the transfer.
			_ = s.waitForReadBarrier(ctx)
			return &keyforgev1.TransferLeaderResponse{Leader: s.getReplicaName(leader)}, nil
		}
		select {
		case <-deadline:
			return nil, refusal.New(refusal.Rejected, "%s did not take over from %s; see `keyforge status`",
				s.getReplicaName(target), ownName)
		case <-time.After(leaderPollInterval):
		}
	}
}
