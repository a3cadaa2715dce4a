package protocol

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A link's sequence orders it first by its policy epoch, and then by its time. Only a link whose policy the tenant has
// stated starts an epoch. One that copies the reported policy stays in the reported epoch, so it never outranks a
// policy that the replicas have hidden or lost. A later epoch in turn replaces a spending key only if its time is not
// earlier than that key's link. See journal/withheld-links.md and journal/link-order.md.
const (
	// policyEpochShift is the number of low bits that count the seconds since the start of a policy epoch.
	policyEpochShift = 32
	// minPolicyEpoch is a Unix time in 1987. Every lower sequence has epoch 0, and is a Unix time in milliseconds.
	minPolicyEpoch = 1 << 29
)

// GetPolicyEpoch returns the time of the link that stated this link's policy, or 0 if the tenant never has.
func (l *ChainLink) GetPolicyEpoch() uint64 {
	if epoch := l.Sequence >> policyEpochShift; epoch >= minPolicyEpoch {
		return epoch
	}
	return 0
}

// GetTime returns the Unix time in seconds that the sequence encodes, or 0 if the sequence is no plausible time.
func (l *ChainLink) GetTime() uint64 {
	if epoch := l.GetPolicyEpoch(); epoch > 0 {
		return min(epoch+l.Sequence&math.MaxUint32, math.MaxUint32)
	}
	if seconds := l.Sequence / 1000; seconds >= minPolicyEpoch && seconds <= math.MaxUint32 {
		return seconds
	}
	return 0
}

// ComputeNextSequence returns the sequence of a link that copies the policy of l. Its time is later than that of
// ComputeNextEpochSequence for the same or an earlier minTime.
func (l *ChainLink) ComputeNextSequence(minTime time.Time) uint64 {
	milliseconds := max(uint64(max(minTime.UnixMilli(), 0)), (l.GetTime()+1)*1000) + 1000
	epoch := l.GetPolicyEpoch()
	if epoch == 0 {
		return max(l.Sequence+1, milliseconds)
	}
	return max(l.Sequence+1, epoch<<policyEpochShift|min(milliseconds/1000-epoch, math.MaxUint32))
}

// ComputeNextEpochSequence returns the sequence of a link that replaces the policy of l, and whose time is at least
// minTime.
func (l *ChainLink) ComputeNextEpochSequence(minTime time.Time) uint64 {
	return min(max(l.GetTime()+1, uint64(max(minTime.Unix(), minPolicyEpoch))), math.MaxUint32) << policyEpochShift
}

// CheckTimeOrder refuses a link that would replace the spending key of current, although its time is earlier. Its
// signer did not know of current, so it may name the key that current has replaced.
func (l *ChainLink) CheckTimeOrder(current *ChainLink) error {
	if l.GetPolicyEpoch() <= current.GetPolicyEpoch() || l.GetTime() >= current.GetTime() ||
		bytes.Equal(l.SpendingKey, current.SpendingKey) {
		return nil
	}
	return fmt.Errorf("link %d was signed without knowledge of link %d, which has made %x the spending key", l.Sequence,
		current.Sequence, current.SpendingKey)
}

// CheckPolicyEpoch refuses a link that changes the policy of current without starting an epoch.
func (l *ChainLink) CheckPolicyEpoch(current *ChainLink) error {
	if l.GetPolicyEpoch() > current.GetPolicyEpoch() || l.Policy == nil && current.Policy == nil ||
		l.Policy != nil && current.Policy != nil && bytes.Equal(wire.Encode(l.Policy), wire.Encode(current.Policy)) {
		return nil
	}
	return fmt.Errorf("link %d has other approvers than link %d, and no later policy epoch; copy the approval policy, or "+
		"change it with a later epoch times 2^%d as the sequence", l.Sequence, current.Sequence,
		policyEpochShift)
}
