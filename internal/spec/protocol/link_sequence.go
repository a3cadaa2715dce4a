package protocol

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A link's sequence orders it first by its policy epoch, and then by the time of its signature. Only a link whose
// policy the tenant has stated starts an epoch. One that copies the reported policy stays in the reported epoch, so it
// never outranks a policy that the replicas have hidden or lost. See journal/withheld-links.md.
const (
	// policyEpochShift is the number of low bits that count the seconds since the start of a policy epoch.
	policyEpochShift = 32
	// minPolicyEpoch is a Unix time in 1987. Every lower sequence has epoch 0, and is a Unix time in milliseconds.
	minPolicyEpoch = 1 << 29
)

// GetPolicyEpoch returns the Unix time in seconds at which the tenant stated the link's policy, or 0 if it never has.
func (l *ChainLink) GetPolicyEpoch() uint64 {
	if epoch := l.Sequence >> policyEpochShift; epoch >= minPolicyEpoch {
		return epoch
	}
	return 0
}

// ComputeNextSequence returns the sequence of a link that is signed at now and copies the policy of l.
func (l *ChainLink) ComputeNextSequence(now time.Time) uint64 {
	epoch := l.GetPolicyEpoch()
	if epoch == 0 {
		return max(l.Sequence+1, uint64(max(now.UnixMilli(), 0)))
	}
	elapsedSeconds := min(max(now.Unix()-int64(epoch), 0), math.MaxUint32)
	return max(l.Sequence+1, epoch<<policyEpochShift|uint64(elapsedSeconds))
}

// ComputeNextEpochSequence returns the sequence of a link that is signed at now and replaces the policy of l.
func (l *ChainLink) ComputeNextEpochSequence(now time.Time) uint64 {
	return max(l.GetPolicyEpoch()+1, uint64(max(now.Unix(), minPolicyEpoch))) << policyEpochShift
}

// CheckPolicyEpoch refuses a link that changes the policy of current without starting an epoch.
func (l *ChainLink) CheckPolicyEpoch(current *ChainLink) error {
	if l.GetPolicyEpoch() > current.GetPolicyEpoch() || l.Policy == nil && current.Policy == nil ||
		l.Policy != nil && current.Policy != nil && bytes.Equal(wire.Encode(l.Policy), wire.Encode(current.Policy)) {
		return nil
	}
	return fmt.Errorf("link %d has other approvers than link %d, and no later policy epoch; copy the approval policy, or "+
		"change it with the Unix time in seconds times 2^%d as the sequence", l.Sequence, current.Sequence,
		policyEpochShift)
}
