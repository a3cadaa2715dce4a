package delegation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/delegation"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func newList(genesis *protocol.Genesis, replica int, names ...string) (workers []message.ListedWorker) {
	for _, name := range names {
		workers = append(workers, message.ListedWorker{IsReady: true,
			Delegation: protocol.NewDelegation(genesis, replica, protocoltest.NewKey(name), "host:7404")})
	}
	return workers
}

func requireReplica(t *testing.T, table *delegation.Table, name string, expected int) {
	t.Helper()
	if actual := table.FindReplica(protocoltest.NewKey(name).GetPublicKey()); actual != expected {
		t.Fatalf("FindReplica returns %d for %s, expected %d", actual, name, expected)
	}
}

func TestReplicaCannotListTheKeysOfOthers(t *testing.T) {
	genesis := protocoltest.NewCluster(4, 4, 3).Genesis
	table := delegation.NewTable(genesis, func(_ int, worker protocol.Delegation, _ bool) {
		if worker.Key != protocoltest.NewKey("worker").GetPublicKey() {
			t.Errorf("the table reports %s", worker.Key)
		}
	})
	table.ReplaceList(0, newList(genesis, 1, "worker"), 0)
	requireReplica(t, table, "worker", -1)
	table.ReplaceList(1, newList(genesis, 1, "worker", "worker"), 0)
	table.ReplaceList(0, newList(genesis, 0, "worker", genesis.Referees[2].Name, genesis.Coordinators[0].Name), 0)
	requireReplica(t, table, "worker", 1)
	requireReplica(t, table, genesis.Referees[2].Name, 2)
	requireReplica(t, table, genesis.Coordinators[0].Name, -1)
	if count := len(table.ListReadyWorkers(1)); count != 1 {
		t.Fatalf("replica 1 has %d workers, expected 1", count)
	}
}

type authoritySource struct{ authority *protocol.Authority }

func (s *authoritySource) GetAuthority() *protocol.Authority { return s.authority }

func TestListEndsWithItsLifetimeOrItsReplicasKey(t *testing.T) {
	genesis := protocoltest.NewCluster(4, 4, 3).Genesis
	source := &authoritySource{genesis.GetAuthority()}
	table := delegation.NewTable(source, nil)
	table.ReplaceList(0, newList(genesis, 0, "first"), 0)
	table.ReplaceList(1, newList(genesis, 1, "second"), time.Second)
	table.RemoveExpired(delegation.Lifetime)
	requireReplica(t, table, "first", -1)
	requireReplica(t, table, "second", 1)
	replaced := &protocol.Authority{Genesis: genesis, Referees: append([]protocol.Party{}, genesis.Referees...)}
	replaced.Referees[1].Key, source.authority = signature.PublicKey{1}, replaced
	requireReplica(t, table, "second", -1)
	if table.RemoveExpired(delegation.Lifetime); !table.IsEmpty() {
		t.Fatal("the table keeps the list of a replaced key")
	}
}

func TestChangingListsAddABoundedNumberOfWorkers(t *testing.T) {
	genesis, addedCount := protocoltest.NewCluster(4, 4, 3).Genesis, 0
	table := delegation.NewTable(genesis, func(_ int, _ protocol.Delegation, isListed bool) {
		if isListed {
			addedCount++
		}
	})
	for index := range 200 {
		table.ReplaceList(0, newList(genesis, 0, fmt.Sprint(index)), 0)
	}
	if addedCount != 4*protocol.MaxWorkerCount {
		t.Fatalf("the table added %d workers, expected %d", addedCount, 4*protocol.MaxWorkerCount)
	}
}
