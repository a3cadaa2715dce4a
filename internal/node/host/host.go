// Package host compares what a node will need from its host with what the host allows, and derives the node's limits
// from that. See journal/host-resources.md.
package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// Requirements are what one role needs.
type Requirements struct {
	// reservedDescriptorCount covers the stores, the local listeners, the tunnels and the forwarding of requests.
	reservedDescriptorCount int
	acceptsLinks, servesAPI bool
	hasLargeStore           bool
	replacesKeyFile         bool
	minMemory               int64
	// minFreeBytes is 0 for a replica, whose watermark is a setting that also stops sessions.
	minFreeBytes uint64
}

// The requirements of the roles.
var (
	Replica = Requirements{reservedDescriptorCount: 512, acceptsLinks: true, servesAPI: true, hasLargeStore: true,
		minMemory: 1600 << 20}
	Coordinator = Requirements{reservedDescriptorCount: 128, acceptsLinks: true, minMemory: 400 << 20}
	Operator    = Requirements{reservedDescriptorCount: 256, replacesKeyFile: true, minMemory: 80 << 20,
		minFreeBytes: 256 << 20}
)

// minFileSizeLimit exceeds the size of every file of a store.
const minFileSizeLimit = 1 << 30

// Shortage is a resource that the host lacks.
type Shortage struct {
	Resource message.HostResource
	// Description has the values and the remedy.
	Description string
}

// Options configures NewMonitor.
type Options struct {
	Requirements Requirements
	KeyFile      string
	KeyWrapper   identity.KeyWrapper
	// Keys is the content of KeyFile.
	Keys *identity.KeyFile
	// DataDirectory is empty for a coordinator.
	DataDirectory string
	// PeerCount is the first value of Monitor.SetPeerCount.
	PeerCount int
}

// Monitor checks a node's host. It is safe for concurrent use.
type Monitor struct {
	// MemoryLimit is in bytes, as of the node's start.
	MemoryLimit int64
	// KeyFileChanges receives a value after a check has found that another process has changed an operator's epochs.
	KeyFileChanges chan struct{}

	keyFile   *identity.KeyFileGuard
	options   Options
	peerCount atomic.Int64
	shortages atomic.Pointer[[]Shortage]
	// isKeyFileReplaceable is the result of the latest write of the key file.
	isKeyFileReplaceable atomic.Bool
}

// NewMonitor refuses a host on which the node's links alone would take the file descriptors of its storage.
func NewMonitor(options Options) (*Monitor, error) {
	m := &Monitor{MemoryLimit: readMemoryLimit(os.DirFS("/")), options: options, KeyFileChanges: make(chan struct{}, 1),
		keyFile: options.KeyWrapper.NewKeyFileGuard(options.KeyFile, options.Keys)}
	m.shortages.Store(new([]Shortage))
	m.SetPeerCount(options.PeerCount)
	if budget := m.PlanDescriptors(); budget.Limit < budget.MinLimit {
		return nil, errors.New(budget.describeShortage())
	}
	return m, nil
}

// SetPeerCount sets the number of nodes that can have links to this one.
func (m *Monitor) SetPeerCount(count int) { m.peerCount.Store(int64(count)) }

// PlanDescriptors returns the budget for the current limit and peers.
func (m *Monitor) PlanDescriptors() DescriptorBudget {
	return m.options.Requirements.planDescriptors(readResourceLimit(unix.RLIMIT_NOFILE), int(m.peerCount.Load()))
}

// GetShortages returns the result of the latest CheckHost.
func (m *Monitor) GetShortages() []Shortage { return *m.shortages.Load() }

// CheckHost returns what the host lacks now. It can block on the disk.
func (m *Monitor) CheckHost() (shortages []Shortage) {
	addShortage := func(resource message.HostResource, format string, arguments ...any) {
		shortages = append(shortages, Shortage{resource, fmt.Sprintf(format, arguments...)})
	}
	required := m.options.Requirements
	if budget := m.PlanDescriptors(); budget.Limit < budget.FullLimit {
		addShortage(message.HostDescriptors, "%s", budget.describeShortage())
	}
	if m.MemoryLimit < required.minMemory {
		addShortage(message.HostMemory, "the memory limit is %d MiB, expected at least %d MiB: raise it, and restart",
			m.MemoryLimit>>20, required.minMemory>>20)
	}
	if directory := m.options.DataDirectory; directory != "" {
		switch space, err := ReadDiskSpace(directory); {
		case err != nil: // The store reports a missing directory.
		case space.FreeBytes < required.minFreeBytes:
			addShortage(message.HostDiskSpace, "%s has %d MiB of free space, expected at least %d MiB: enlarge the volume",
				directory, space.FreeBytes>>20, required.minFreeBytes>>20)
		case space.FreeInodeCount < minFreeInodeCount:
			addShortage(message.HostInodes, "%s has %d free inodes, expected at least %d: enlarge the volume", directory,
				space.FreeInodeCount, minFreeInodeCount)
		}
		if limit := readResourceLimit(unix.RLIMIT_FSIZE); limit < minFileSizeLimit {
			addShortage(message.HostFileSize, "the limit on a file's size is %d bytes, expected at least %d: raise it with "+
				"LimitFSIZE or ulimit -f", limit, minFileSizeLimit)
		}
	}
	directory := filepath.Dir(m.options.KeyFile)
	if err := unix.Access(directory, unix.W_OK); err != nil {
		addShortage(message.HostKeyDirectory, "the node cannot store replaced keys and addresses beside its key file, in "+
			"%s: %v; make that directory writable", directory, err)
	}
	shortages = append(shortages, m.checkKeyFile()...)
	m.shortages.Store(&shortages)
	return shortages
}
