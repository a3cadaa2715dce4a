package host

import (
	"fmt"
	"math"

	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

const (
	// MaxAPIConnectionCount is the number of API connections of a replica whose host has enough file descriptors.
	MaxAPIConnectionCount = 4096
	minAPIConnectionCount = 64
	// handshakeShareDivisor gives pending handshakes at most a sixteenth of the descriptors.
	handshakeShareDivisor = 16
)

// DescriptorBudget divides a process's file descriptors, so that no peer or client can take those of its storage.
type DescriptorBudget struct {
	// Limit is RLIMIT_NOFILE. The node cannot run with less than MinLimit, and has its full capacity from FullLimit on.
	Limit, MinLimit, FullLimit int
	// HandshakeCount limits the pending link handshakes, and APIConnectionCount the API's connections.
	HandshakeCount, APIConnectionCount int
}

func (r Requirements) planDescriptors(limit uint64, peerCount int) DescriptorBudget {
	reservedCount := r.reservedDescriptorCount
	if r.hasLargeStore {
		reservedCount += pebblekv.CountExtraOpenFiles(limit)
	}
	b := DescriptorBudget{Limit: int(min(limit, math.MaxInt32)), MinLimit: reservedCount + peerCount,
		FullLimit: reservedCount + transport.MaxLinksPerPeer*peerCount}
	spareCount := b.Limit - b.FullLimit
	if r.acceptsLinks {
		b.HandshakeCount = min(b.Limit/handshakeShareDivisor, transport.MaxHandshakeCount)
		b.MinLimit, b.FullLimit = b.MinLimit+b.HandshakeCount, b.FullLimit+transport.MaxHandshakeCount
	}
	if r.servesAPI {
		b.APIConnectionCount = min(max(spareCount-b.HandshakeCount, minAPIConnectionCount), MaxAPIConnectionCount)
		b.MinLimit, b.FullLimit = b.MinLimit+minAPIConnectionCount, b.FullLimit+MaxAPIConnectionCount
	}
	return b
}

func (b DescriptorBudget) describeShortage() string {
	description := fmt.Sprintf("the limit on open files is %d, expected at least %d", b.Limit, b.FullLimit)
	if b.APIConnectionCount > 0 && b.Limit >= b.MinLimit {
		description += fmt.Sprintf(", so the API keeps only %d connections", b.APIConnectionCount)
	}
	return description + ": raise it with LimitNOFILE or ulimit -n"
}
