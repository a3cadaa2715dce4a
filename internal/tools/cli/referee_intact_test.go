package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// waitingReplica lists the operators' keys from ledgerSize on. Unless isUpgraded, it behaves as release 36c4681.
type waitingReplica struct {
	keyforgev1.UnimplementedKeyforgeServiceHandler
	ledgerSize uint64
	isUpgraded bool
	keys       []*keyforgev1.MissingKey
	// listings receives isUpgraded for each listing.
	listings chan<- bool
}

func (r *waitingReplica) GetStatus(
	context.Context, *keyforgev1.GetStatusRequest,
) (*keyforgev1.GetStatusResponse, error) {
	return &keyforgev1.GetStatusResponse{ProtocolVersion: uint32(protocol.Version4), LedgerSize: r.ledgerSize}, nil
}

func (r *waitingReplica) ListUnappliedEntries(
	ctx context.Context, request *keyforgev1.ListUnappliedEntriesRequest,
) (*keyforgev1.ListUnappliedEntriesResponse, error) {
	if !r.isUpgraded {
		return r.UnimplementedKeyforgeServiceHandler.ListUnappliedEntries(ctx, request)
	}
	return new(keyforgev1.ListUnappliedEntriesResponse), nil
}

func (r *waitingReplica) ListMissingKeys(
	context.Context, *keyforgev1.ListMissingKeysRequest,
) (*keyforgev1.ListMissingKeysResponse, error) {
	r.listings <- r.isUpgraded
	missing := new(keyforgev1.ListMissingKeysResponse)
	for _, key := range r.keys {
		if key.GetLedgerIndex() >= r.ledgerSize {
			missing.Keys = append(missing.Keys, key)
		}
	}
	return missing, nil
}

const longestLedgerSize = 5000

// checkMixedDisks runs checkIntactDisks. Only the second replica is upgraded, and it lacks lag entries.
func checkMixedDisks(
	t *testing.T, lag uint64, keys ...*keyforgev1.MissingKey,
) (isListedByUpgraded bool, output string, err error) {
	listings := make(chan bool, protocol.RefereeCount)
	call := startReplicaServers(t, func(index int, _ string) keyforgev1.KeyforgeServiceHandler {
		replica := &waitingReplica{ledgerSize: longestLedgerSize, isUpgraded: index == 1, keys: keys, listings: listings}
		if replica.isUpgraded {
			replica.ledgerSize -= lag
		}
		return replica
	})
	var stdout strings.Builder
	call.stdout = &stdout
	err = checkIntactDisks(t.Context(), call, protocoltest.Require(probeReplicas(t.Context(), call, nil)), false)
	if len(listings) != 1 {
		t.Fatalf("the listing count is %d, expected 1; the error is %v", len(listings), err)
	}
	return <-listings, stdout.String(), err
}

func TestIntactRecoveryPrefersTheListingOfAnUpgradedReplica(t *testing.T) {
	held := &keyforgev1.MissingKey{PublicKey: "held-key", LedgerIndex: longestLedgerSize - 1}
	lost := &keyforgev1.MissingKey{PublicKey: "lost-key", LedgerIndex: longestLedgerSize}
	for _, lag := range []uint64{0, 1, maxListingLag} {
		if isUpgraded, _, err := checkMixedDisks(t, lag, held); !isUpgraded || err != nil {
			t.Errorf("with lag %d, isUpgraded is %t and the error %v, expected true and none", lag, isUpgraded, err)
		}
		_, output, err := checkMixedDisks(t, lag, held, lost)
		if err == nil || !strings.Contains(output, "lost-key") || strings.Contains(output, "held-key") {
			t.Errorf("with lag %d, the error is %v and the output %q, expected a refusal for lost-key", lag, err, output)
		}
	}
}

func TestKnownIssueIntactRecoveryAsksAReplicaOfTheEarlierRelease(t *testing.T) {
	isUpgraded, _, err := checkMixedDisks(t, maxListingLag+1)
	if err != nil {
		t.Fatal(err)
	}
	knownissue.Bug{Name: "intact-lists-open-sessions-on-old-replica"}.ExpectFailure(t, func() error {
		if !isUpgraded {
			return errors.New("the listing replica ignores omit_open_sessions")
		}
		return nil
	})
}

func TestIntactRecoveryWithAcceptLossNamesAReplicaOfTheEarlierRelease(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		call := startReplicaServers(t, func(index int, _ string) keyforgev1.KeyforgeServiceHandler {
			return &waitingReplica{isUpgraded: isUpgraded || index != 2, listings: make(chan bool, 1)}
		})
		err := checkIntactDisks(t.Context(), call, protocoltest.Require(probeReplicas(t.Context(), call, nil)), true)
		if (err == nil) != isUpgraded || err != nil && !strings.Contains(err.Error(), "runs an earlier release") {
			t.Errorf("with isUpgraded %t, the error is %v", isUpgraded, err)
		}
	}
}
