//go:build linux

package e2e

import (
	"log/slog"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/replicabench"
)

func TestReplicaBenchmarkIssuesAndStreamsKeys(t *testing.T) {
	acquireClusterSlot(t)
	result, err := replicabench.Run(newTestContext(t), replicabench.Options{Cluster: newClusterOptions(t),
		OperatorCount: 32, WorkerCount: protocol.RefereeCount, IsDisputed: true, Concurrency: 4, CreatesPerSecond: 20,
		Warmup: 2 * time.Second, Duration: 4 * time.Second, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	var sentKB float64
	for _, cost := range result.Replicas {
		sentKB += cost.SentKB
	}
	// Each of the 31 members gets over 10 KB, as does each witness of so small a pool.
	if result.KeysPerSecond == 0 || sentKB < 2*31*10 {
		t.Fatalf("%.1f keys were issued a second, and the replicas sent %.0f KB for each", result.KeysPerSecond, sentKB)
	}
}
