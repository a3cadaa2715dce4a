package replication

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// Two peers lose their links to the replacement in both directions, and keep those that the old machine has dialed.
func TestTwoPeersAtOnceDoNotAdmitRestartedOldMachine(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	id, peers := ids[2], subtractElements(ids, ids[2:3])
	old, replacement := c.restartReplacedMachine(id)
	c.clock.Advance(5 * time.Second)
	if replacement.failure != nil || old.node.GetStatus().Running {
		t.Fatalf("with intact links, the old machine has status %+v and the replacement error %v",
			old.node.GetStatus(), replacement.failure)
	}

	for _, peer := range peers[:2] {
		c.blocked[peer][id], c.blocked[id][peer] = true, true
	}
	receivedCount := 0
	(&replacedProcess{testReplica: old, cluster: c}).connectPeers(peers[:2], func(*envelope) bool {
		receivedCount++
		return true
	})
	c.clock.Advance(5 * time.Second)
	if receivedCount == 0 || replacement.failure != nil && !errors.Is(replacement.failure, errSuperseded) {
		t.Fatalf("after %d messages to the old machine, the replacement has the error %v", receivedCount, replacement.failure)
	}
	knownissue.Bug{Name: "two-peers-admit-replaced-machine"}.ExpectFailure(t, func() error {
		if replacement.failure != nil && old.node.GetStatus().Running {
			return fmt.Errorf("the old machine runs, and its replacement has stopped: %w", replacement.failure)
		}
		return nil
	})
	c.commitCommands(c.waitForLeader(peers...), 3)
	c.waitForConvergence(peers...)
}
