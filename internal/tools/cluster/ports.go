package cluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// A local cluster takes its ports in blocks. It reserves a block by listening on the block's first
// port for as long as it is open, so concurrent clusters never choose the same port, even while a
// node is down. The range lies below the ephemeral ports, which some hosts start at 16384, so the kernel
// does not give a stopped node's port to an outgoing connection.
const (
	loopbackHost   = "127.0.0.1"
	portBlockSize  = 32
	firstPortBlock = 10240 / portBlockSize
	portBlockCount = 16384/portBlockSize - firstPortBlock

	// The limits of Spec.FirstPort keep it below the default range.
	minFirstPort = 1024
	maxFirstPort = firstPortBlock*portBlockSize - 1
)

var loopbackAddressPattern = regexp.MustCompile(regexp.QuoteMeta(loopbackHost) + `:\d+`)

func listenOnLoopback(port int) (io.Closer, error) {
	return net.Listen("tcp", joinAddress(loopbackHost, port))
}

func isPortFree(port int) bool {
	listener, err := listenOnLoopback(port)
	return err == nil && listener.Close() == nil
}

// listCandidateBlocks returns the first port of each block in ascending order from firstPort, or of the default range
// in random order if firstPort is 0.
func listCandidateBlocks(firstPort int) (bases []int) {
	if firstPort == 0 {
		for _, block := range rand.Perm(portBlockCount) {
			bases = append(bases, (firstPortBlock+block)*portBlockSize)
		}
		return bases
	}
	for block := (firstPort + portBlockSize - 1) / portBlockSize; block < firstPortBlock+portBlockCount; block++ {
		bases = append(bases, block*portBlockSize)
	}
	return bases
}

// reserveFreeBlock reserves the first block of bases whose ports are all free, and returns its first port.
func (c *Cluster) reserveFreeBlock(bases []int, excluded map[int]int) (int, error) {
candidates:
	for _, base := range bases {
		if _, isExcluded := excluded[base]; isExcluded {
			continue
		}
		reservation, err := listenOnLoopback(base)
		if err != nil {
			continue
		}
		for port := base + 1; port < base+portBlockSize; port++ {
			if !isPortFree(port) {
				reservation.Close()
				continue candidates
			}
		}
		c.resources = append(c.resources, reservation)
		return base, nil
	}
	return 0, fmt.Errorf("no %d consecutive loopback ports are free between %d and %d: stop another cluster, or raise "+
		"the limit on open files",
		portBlockSize, slices.Min(bases), slices.Max(bases)+portBlockSize-1)
}

// reservePorts returns at least count free ports. firstPort is Spec.FirstPort.
func (c *Cluster) reservePorts(count, firstPort int) ([]int, error) {
	var ports []int
	for len(ports) < count {
		base, err := c.reserveFreeBlock(listCandidateBlocks(firstPort), nil)
		if err != nil {
			return nil, err
		}
		for port := base + 1; port < base+portBlockSize; port++ {
			ports = append(ports, port)
		}
	}
	return ports, nil
}

// parseLoopbackPort returns the port of a loopback address, or 0 for any other text.
func parseLoopbackPort(address string) int {
	host, text, err := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	if err != nil || host != loopbackHost {
		return 0
	}
	return port
}

// restorePorts reserves the blocks that the nodes' files name, and replaces each block that another
// cluster has reserved.
func (c *Cluster) restorePorts() error {
	if err := c.readNodes(); err != nil {
		return err
	}
	owners := make(map[int]*Node) // by port
	bases := make(map[int]int)    // new base by old base
	for _, node := range c.Nodes {
		for _, address := range []string{node.Address, node.APIAddress, node.TelemetryAddress} {
			if port := parseLoopbackPort(address); port >= firstPortBlock*portBlockSize && port%portBlockSize != 0 {
				owners[port], bases[port-port%portBlockSize] = node, 0
			}
		}
	}
	for base := range bases {
		if reservation, err := listenOnLoopback(base); err == nil {
			c.resources, bases[base] = append(c.resources, reservation), base
		}
	}
	for port, node := range owners {
		if bases[port-port%portBlockSize] != 0 && !isPortFree(port) {
			return fmt.Errorf("port %d of %s is in use: if that node was restarted separately, stop it first", port, node.Name)
		}
	}
	hasMoved := false
	for oldBase, newBase := range bases {
		if newBase == 0 {
			var err error
			if bases[oldBase], err = c.reserveFreeBlock(listCandidateBlocks(0), bases); err != nil {
				return err
			}
			hasMoved = true
		}
	}
	if !hasMoved {
		return nil
	}
	return c.rewritePorts(bases)
}

// rewritePorts edits the files as text, which keeps any comment or setting that the user added.
func (c *Cluster) rewritePorts(bases map[int]int) error {
	paths := append(slices.Concat(c.ListTenantProfiles(), c.listDelegationFiles()), c.GetProfilePath())
	for _, node := range c.Nodes {
		paths = append(paths, node.Config)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		rewritten := loopbackAddressPattern.ReplaceAllStringFunc(string(content), func(address string) string {
			port := parseLoopbackPort(address)
			if base, ok := bases[port-port%portBlockSize]; ok {
				return joinAddress(loopbackHost, base+port%portBlockSize)
			}
			return address
		})
		if err := fileio.ReplaceFile(path, []byte(rewritten), 0o644); err != nil {
			return err
		}
	}
	return nil
}
