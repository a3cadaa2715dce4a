package transport

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

func TestOperatorsThatDoNotReadShareOneBacklogLimit(t *testing.T) {
	const stalledCount, messageSize, messageCount = 20, 256 << 10, 56 // 14 MiB each, which is below MaxQueueSize.
	server, reader := startPair(t)
	var stalledKeys []signature.PublicKey
	for index := range stalledCount {
		_, key := dialRaw(t, server, 3+index)
		stalledKeys = append(stalledKeys, key)
	}
	server.waitForEvents(t, 1+stalledCount, 0)
	for _, key := range stalledKeys {
		for range messageCount {
			server.Send(key, newTestMessage(0, messageSize))
		}
	}
	server.waitForLog(t, "are the most of all operators")
	waitUntil(t, "the total backlog is within its limit", func() bool {
		totalSize := 0
		for _, key := range stalledKeys {
			totalSize += server.GetQueueSize(key)
		}
		return totalSize <= maxTotalBacklogSize
	})
	for sequence := range uint64(8) {
		server.Send(reader.key, newTestMessage(sequence, messageSize))
	}
	for sequence := range uint64(8) {
		reader.expectMessage(t, sequence)
	}
	reader.waitForEvents(t, 1, 0)
}
