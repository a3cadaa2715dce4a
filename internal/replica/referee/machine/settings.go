package machine

import (
	"cmp"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Settings are the tunable values of a replica. A zero field selects its default.
type Settings struct {
	// MinFreeDiskBytes is the watermark below which no session opens. The default is 1 GiB.
	MinFreeDiskBytes uint64
	// MinLiveHolders is the number of live holders below which a key is reshared.
	// The default is n - (n-t)/2, which is 26 for 21 of 31.
	MinLiveHolders int
	// RepairRate limits the reshares per second that the referee starts by itself. By default only the scheduler does.
	RepairRate int
	// LostAfter is how long an operator is offline before its shares stop counting as live. The default is 24 hours.
	LostAfter time.Duration
	// SampleInterval separates the possession checks of random keys. The default is 10 seconds.
	SampleInterval time.Duration
	// MinGenerationAge limits how often rotations of a minority of the pool reshare a key. The default is 90 days.
	MinGenerationAge time.Duration
	// EnrollmentDelay is how long a spending credential stays pending. The default is protocol.DefaultEnrollmentDelay.
	EnrollmentDelay time.Duration
	// ClosingDelay is how long a tenant can reopen a vault. The default is record.DefaultClosingDelay.
	ClosingDelay time.Duration
	// KeepsHistory keeps the leader from pruning. Exports then hold every generation, at about 11 KB of disk for each. It
	// is off because repair would fill the disks. Set it if no archive may be the only copy: see journal/pruning.md.
	KeepsHistory bool
	// PruneListInterval separates the prune lists that are not full. The default is 10 minutes.
	PruneListInterval time.Duration
}

// ApplyDefaults returns the complete settings, or an error if they do not suit genesis.
func (s Settings) ApplyDefaults(genesis *protocol.Genesis) (Settings, error) {
	committeeSize, threshold := int(genesis.CommitteeSize), int(genesis.Threshold)
	s.MinFreeDiskBytes = cmp.Or(s.MinFreeDiskBytes, 1<<30)
	s.MinLiveHolders = cmp.Or(s.MinLiveHolders, committeeSize-(committeeSize-threshold)/2)
	s.MinGenerationAge = cmp.Or(s.MinGenerationAge, 90*24*time.Hour)
	s.PruneListInterval = cmp.Or(s.PruneListInterval, 10*time.Minute)
	s.LostAfter = cmp.Or(s.LostAfter, 24*time.Hour)
	s.SampleInterval = cmp.Or(s.SampleInterval, 10*time.Second)
	if lowest := min(threshold+1, committeeSize); s.MinLiveHolders < lowest || s.MinLiveHolders > committeeSize {
		return s, fmt.Errorf("repair.min_live_holders is %d, expected %d to %d", s.MinLiveHolders, lowest, committeeSize)
	}
	if s.LostAfter < 0 || s.SampleInterval < 0 {
		return s, fmt.Errorf("repair.lost_after is %v and repair.sample_interval is %v, expected positive durations",
			s.LostAfter, s.SampleInterval)
	}
	return s, nil
}
