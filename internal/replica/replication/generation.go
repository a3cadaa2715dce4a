package replication

import (
	"bytes"
	"errors"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Generations order the machines of one replica. A restart keeps the generation, so no boot of a replaced machine
// follows one of its replacement. See journal/machine-generations.md.

const (
	// An incarnation's number is its generation, followed by generationShift bits that start at encodeAge.
	generationShift = 28
	// generationInterval is the wall-clock time per generation.
	generationInterval = 64 * time.Millisecond
	// minGeneration exceeds the numbers of builds without generations, which are times in milliseconds.
	minGeneration = 1 << 20
	// machineTagSize is the number of bytes of Config.MachineID with which a boot nonce starts.
	machineTagSize = 3
	// pollDelayTicks exceeds the time in which a running process dials a peer that has started.
	pollDelayTicks = 20
)

var (
	machineRecordKey = []byte{'g'}
	errReplaced      = errors.New("another machine has replaced this one, and has rejoined: disable the service here, " +
		"or, to move the replica back, rename the data directory and update data_directory")
)

// generation is even until the machine has rejoined, which increments it.
type generation uint64

func (g generation) hasRejoined() bool { return g > minGeneration && g&1 == 1 }

func (i *incarnation) getGeneration() generation { return generation(i.number >> generationShift) }

// hasRejoinedAfter reports whether the machine of i has rejoined in a later generation than that of other.
func (i *incarnation) hasRejoinedAfter(other *incarnation) bool {
	return i.getGeneration().hasRejoined() && i.getGeneration() > other.getGeneration()
}

// machineRecord names the machine on which the disk has rejoined, and the incarnation that proves its generation.
type machineRecord struct {
	machineID [32]byte
	proof     incarnation
}

func (r *machineRecord) Transcode(c *wire.Codec) {
	c.Fixed(r.machineID[:])
	r.proof.Transcode(c)
}

func (n *Node) hasRejoinedOnMachine() bool {
	return n.machine.proof.number != 0 && n.machine.machineID == n.config.MachineID
}

// computeBootNumber returns the number of the incarnation after previous, which is zero if there is none. The wall
// clock usually also places it after the incarnations that an old or empty disk lacks.
func (n *Node) computeBootNumber(previous incarnation) uint64 {
	now, next := time.Duration(max(n.config.WallClock().UnixNano(), 0)), previous.getGeneration()
	if previous.number == 0 || !n.hasRejoinedOnMachine() {
		next = max(generation(now/generationInterval), next+2, minGeneration) &^ 1
	}
	age := max(now-time.Duration(next&^1)*generationInterval, 0)
	return max(uint64(next)<<generationShift+encodeAge(age), previous.number+1)
}

// encodeAge counts milliseconds for 37 hours and seconds for four years, and leaves 2^20 numbers for later boots.
func encodeAge(age time.Duration) uint64 {
	const halfRange = 1 << (generationShift - 1)
	return uint64(min(age/time.Millisecond, halfRange) + min(age/time.Second, halfRange-1<<20))
}

// recordRejoin increments the generation of the local boot, unless its machine has rejoined in it before.
func (n *Node) recordRejoin() {
	own := &n.incarnations[n.config.ID-1]
	if own.getGeneration().hasRejoined() {
		return
	}
	n.signIncarnation(own.number + 1<<generationShift)
	n.machine = machineRecord{n.config.MachineID, *own}
	encoded := wire.Encode(&n.machine)
	n.log.queue.addMutation(func(writer kv.Writer) { writer.Set(machineRecordKey, encoded) })
	n.storeIncarnations()
}

// isReplacedBy reports whether later proves that another machine has rejoined since this one did. A later generation of
// the same machine shows only that the disk is an old copy.
func (n *Node) isReplacedBy(later *incarnation) bool {
	return n.hasRejoinedOnMachine() && later.hasRejoinedAfter(&n.incarnations[n.config.ID-1]) &&
		!bytes.Equal(later.boot[:machineTagSize], n.boot[:machineTagSize])
}

// sendGenerationProof reaches a peer that has confirmed no boot because it dials a replaced machine. The peer relays
// the proof to that machine, which exits. The announcement names no boot, so only its table has an effect.
func (n *Node) sendGenerationProof(p *peer) {
	if p.boot != (nonce{}) || !n.hasRejoinedOnMachine() {
		return
	}
	e := envelope{senderBoot: n.boot, body: &announcement{superseded: true}, incarnationsVersion: n.incarnationsVersion,
		incarnations: new(incarnationTable)}
	e.incarnations[n.config.ID-1] = n.machine.proof
	n.config.Send(p.id, e.encode())
}

// delaysPoll reports whether the process has too little uptime to answer the poll of from. A replacement that has not
// dialed it yet may hold entries that the replaced machine lacks. Of witnessCount running peers, one has waited.
func (n *Node) delaysPoll(from *peer) bool {
	return n.tickCount < pollDelayTicks && n.countRunningPeers() < witnessCount &&
		max(n.log.lastIndex, from.appliedIndex) > genesisEntryID.Index
}
