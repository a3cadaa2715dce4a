package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// replicaLedger is the ledger that the replica at an endpoint claims to hold.
type replicaLedger struct {
	record.Checkpoint
	name     string
	endpoint int
}

func parseReplicaLedger(endpoint int, status *keyforgev1.GetStatusResponse) (*replicaLedger, error) {
	l := &replicaLedger{Checkpoint: record.Checkpoint{Size: status.GetLedgerSize()}, name: status.GetReplica(),
		endpoint: endpoint}
	if l.Root.UnmarshalText([]byte(status.GetLedgerRoot())) != nil || l.Size == 0 || l.Size > record.MaxLedgerSize {
		return nil, fmt.Errorf("%s reports no valid ledger size and root; run this release on all five replicas", l.name)
	}
	return l, nil
}

// chooseLedger returns the ledger from which a lossy recovery continues: that of the replica named source or, if
// that is empty, the longest, which must extend every other. statuses holds each endpoint's local status.
func chooseLedger(
	ctx context.Context, call *clientInvocation, statuses map[int]*keyforgev1.GetStatusResponse, source string,
) (*replicaLedger, error) {
	return selectLedger(statuses, source, func(endpoint int, prefixSize uint64) ([]byte, error) {
		proof, err := call.client.GetReplicaConsistencyProof(ctx, endpoint, prefixSize)
		if err != nil {
			return nil, err
		}
		// The proof is that of the replica's current ledger, which a running recovery extends.
		current, err := call.client.GetReplicaStatus(ctx, endpoint)
		if err == nil && current.GetLedgerRoot() != statuses[endpoint].GetLedgerRoot() {
			err = errors.New("its ledger has just changed, as during an earlier recovery; repeat this command")
		}
		if err != nil {
			return nil, command.WithExitStatus(command.ExitUnavailable, err)
		}
		return proof, nil
	})
}

func selectLedger(
	statuses map[int]*keyforgev1.GetStatusResponse, source string,
	getConsistencyProof func(endpoint int, prefixSize uint64) ([]byte, error),
) (*replicaLedger, error) {
	var ledgers []*replicaLedger
	for endpoint, status := range statuses {
		parsed, err := parseReplicaLedger(endpoint, status)
		if source == "" && err != nil || source == status.GetReplica() {
			return parsed, err
		}
		ledgers = append(ledgers, parsed)
	}
	if source != "" {
		return nil, command.NewUsageError("--source is %q, expected the name of a replica", source)
	}
	slices.SortFunc(ledgers, func(a, b *replicaLedger) int {
		return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.endpoint, b.endpoint))
	})
	longest := ledgers[0]
	for _, other := range ledgers[1:] {
		proof, err := getConsistencyProof(longest.endpoint, other.Size)
		if err != nil {
			return nil, fmt.Errorf("ask %s for a consistency proof: %w", longest.name, err)
		}
		if longest.VerifyConsistency(&other.Checkpoint, proof) != nil {
			return nil, newLedgerConflictError(ledgers, other)
		}
	}
	return longest, nil
}

func newLedgerConflictError(ledgers []*replicaLedger, conflicting *replicaLedger) error {
	var table strings.Builder
	for _, l := range ledgers {
		fmt.Fprintf(&table, "\n  %s  %s, root %s", l.name, protocol.FormatCount(l.Size, "entry", "entries"), l.Root)
	}
	return fmt.Errorf("the ledger of %s does not extend that of %s, so there is a fork or one of them lies; name the "+
		"replica to continue from with --source, and give empty data directories to those that contradict it%s",
		ledgers[0].name, conflicting.name, table.String())
}
