package timeline

import (
	"maps"
	"slices"
	"time"
)

// estimateClockOffsets returns how far each host's clock is ahead of one host's. It assumes that the fastest
// messages between two hosts took equally long in both directions. Each host is linked in by the pair of hosts with the
// shortest round trip, which bounds the error.
func (c *cluster) estimateClockOffsets() map[string]time.Duration {
	minDelays := make(map[[2]string]time.Duration)
	for key, receipts := range c.receipts {
		if sends := c.sends[key]; len(sends) == 1 && len(receipts) == 1 && sends[0].SessionID != 0 {
			hosts := [2]string{sends[0].span.node.Host, receipts[0].span.node.Host}
			delay := receipts[0].span.ReadyTime - sends[0].Time
			if known, isKnown := minDelays[hosts]; !isKnown || delay < known {
				minDelays[hosts] = delay
			}
		}
	}
	getReverse := func(hosts [2]string) [2]string { return [2]string{hosts[1], hosts[0]} }
	links := slices.DeleteFunc(slices.Collect(maps.Keys(minDelays)), func(hosts [2]string) bool {
		_, hasReverse := minDelays[getReverse(hosts)]
		return !hasReverse
	})
	slices.SortFunc(links, func(a, b [2]string) int {
		return int(minDelays[a] + minDelays[getReverse(a)] - minDelays[b] - minDelays[getReverse(b)])
	})
	offsets := make(map[string]time.Duration)
	if len(links) > 0 {
		offsets[links[0][0]] = 0
	}
	for {
		index := slices.IndexFunc(links, func(hosts [2]string) bool {
			_, hasSender := offsets[hosts[0]]
			_, hasReceiver := offsets[hosts[1]]
			return hasSender && !hasReceiver
		})
		if index < 0 {
			return offsets
		}
		hosts := links[index]
		offsets[hosts[1]] = offsets[hosts[0]] + (minDelays[hosts]-minDelays[getReverse(hosts)])/2
	}
}
