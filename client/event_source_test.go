package client

import (
	"context"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

func TestPageOfEventsMovesToAnotherReplicaOnlyOnce(t *testing.T) {
	const slowDuration = time.Minute
	for _, areAllSlow := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T) {
			client, _ := startStubReplicas(t, "")
			reader, startTime := newEventReader(client, 0), time.Now()
			var sources []int32
			for range 2 {
				if err := reader.readFromFastSource(t.Context(), 8, func(ctx context.Context, choose replicaChooser) error {
					source := choose(client.replicas)
					if sources = append(sources, source); source == 0 || areAllSlow {
						eventloop.SleepUnlessDone(ctx, slowDuration)
					}
					return ctx.Err()
				}); err != nil {
					t.Fatal(err)
				}
			}
			expected := minEventSourceTimeout
			if areAllSlow {
				expected += 2 * slowDuration
			}
			if duration := time.Since(startTime); duration != expected || len(sources) != 3 || sources[1] == 0 {
				t.Errorf("two pages took %v from the replicas %v, expected %v and one change", duration, sources, expected)
			}
		})
	}
}
