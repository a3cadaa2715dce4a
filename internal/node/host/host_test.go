package host

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

func TestConnectionsAndHandshakesLeaveTheReservedDescriptors(t *testing.T) {
	for _, required := range []Requirements{Replica, Coordinator, Operator} {
		for _, peerCount := range []int{7, 38, 307, 3007} {
			for _, limit := range []uint64{64, 256, 1024, 4096, 8192, 16384, 65536, math.MaxUint64} {
				b := required.planDescriptors(limit, peerCount)
				usedCount := required.reservedDescriptorCount + peerCount + b.HandshakeCount + b.APIConnectionCount
				if required == Replica {
					usedCount += pebblekv.CountExtraOpenFiles(limit)
				}
				if b.Limit >= b.MinLimit && usedCount > b.Limit {
					t.Errorf("%+v with %d peers uses %d descriptors", b, peerCount, usedCount)
				}
			}
		}
	}
	fullLimit := Replica.planDescriptors(0, 1000).FullLimit
	if b := Replica.planDescriptors(uint64(fullLimit), 1000); b.APIConnectionCount != MaxAPIConnectionCount ||
		b.HandshakeCount != transport.MaxHandshakeCount {
		t.Errorf("the budget at the full limit is %+v, expected every maximum", b)
	}
}

func TestMemoryLimitIsTheLeastOfTheMachineAndItsControlGroups(t *testing.T) {
	root := fstest.MapFS{}
	for _, step := range []struct {
		name, content string
		expected      int64
	}{
		{"proc/self/cgroup", "1:cpu:/other\n0::/system.slice/keyforge.service\n", math.MaxInt64},
		{"proc/meminfo", "MemTotal:        8388608 kB\nMemFree: 1 kB\n", 8 << 30},
		{"sys/fs/cgroup/system.slice/keyforge.service/memory.max", "max\n", 8 << 30},
		{"sys/fs/cgroup/system.slice/memory.max", "2147483648\n", 2 << 30},
		{"sys/fs/cgroup/memory.max", "1073741824\n", 1 << 30},
	} {
		root[step.name] = &fstest.MapFile{Data: []byte(step.content)}
		if limit := readMemoryLimit(root); limit != step.expected {
			t.Errorf("with %s the limit is %d, expected %d", step.name, limit, step.expected)
		}
	}
}

func TestVolumeWithoutInodesHasNoUsableBytes(t *testing.T) {
	for inodeCount, expected := range map[uint64]uint64{minFreeInodeCount - 1: 0, minFreeInodeCount: 5} {
		if usable := (DiskSpace{FreeBytes: 5, FreeInodeCount: inodeCount}).GetUsableBytes(); usable != expected {
			t.Errorf("%d bytes are usable with %d inodes, expected %d", usable, inodeCount, expected)
		}
	}
}

func TestCheckNamesEachShortageUntilItEnds(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "keys", "key.json")
	keys := identity.GenerateKeyFile()
	m, err := NewMonitor(Options{KeyFile: path, DataDirectory: directory, Keys: keys,
		Requirements: Requirements{replacesKeyFile: true, minMemory: math.MaxInt64, minFreeBytes: math.MaxUint64}})
	requireStep := func(err error, expected ...message.HostResource) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		var lacking []message.HostResource
		for _, shortage := range m.CheckHost() {
			lacking = append(lacking, shortage.Resource)
		}
		if !slices.Equal(lacking, expected) {
			t.Fatalf("the shortages are %v, expected those of %v", m.GetShortages(), expected)
		}
	}
	m.MemoryLimit = 1
	requireStep(err, message.HostMemory, message.HostDiskSpace, message.HostKeyDirectory)
	m.options.Requirements = Requirements{replacesKeyFile: true}
	requireStep(os.Mkdir(filepath.Dir(path), 0o700))
	requireStep(os.Symlink("missing/lock", path+".lock"))
	content := string(protocoltest.Require(keys.Encode()))
	requireStep(os.WriteFile(path, []byte(content), 0o600), message.HostKeyFile)
	requireStep(os.Remove(path + ".lock"))
	if stored, err := os.ReadFile(path); string(stored) != content {
		t.Errorf("the key file holds %q with error %v, expected %q", stored, err, content)
	}
	m.SetPeerCount(math.MaxInt32)
	requireStep(nil, message.HostDescriptors)
}
