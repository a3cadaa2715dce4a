package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// skipDivisor limits skipped operators to a fifth of the pool: skipping honest operators raises the fraction of faulty
// ones.
const skipDivisor = 5

type candidate struct {
	record.EpochID
	domain string
}

// DrawPool is the part of a draw that depends only on the registry, so it is computed once per registry change.
type DrawPool struct {
	// candidates and Operators list the same operators, in ascending order.
	candidates    []candidate
	Operators     []*Operator
	CommitteeSize int
	domainLimit   int
}

// GetKeyPool returns the pool of a new key's draw, or an ErrNoCommittee rejection. Callers must not modify it.
func (r *Registry) GetKeyPool() (*DrawPool, error) { return r.getKeyPool() }

// GetResharePool is GetKeyPool for a draw that skips every lost operator that a committee can do without.
func (r *Registry) GetResharePool() (*DrawPool, error) { return r.getResharePool() }

// domainSizes counts operators by failure domain.
type domainSizes map[string]int

// computeCapacity returns the size of the largest committee with at most domainLimit members per domain.
func (d domainSizes) computeCapacity(domainLimit int) (capacity int) {
	for _, size := range d {
		capacity += min(size, domainLimit)
	}
	return capacity
}

// GetDomainLimit returns the most members that a committee takes from one failure domain.
func GetDomainLimit(genesis *protocol.Genesis) int {
	return max(int(genesis.CommitteeSize-genesis.Threshold), 1)
}

// getMaxDomainLimit returns the value to which the domain limit may be raised if no committee can be filled.
func getMaxDomainLimit(genesis *protocol.Genesis) int {
	if genesis.AcceptFailureDomainRisk {
		return int(genesis.CommitteeSize)
	}
	return GetDomainLimit(genesis)
}

func newDrawPool(registry *Registry, isReshare bool) (*DrawPool, error) {
	genesis := registry.genesis
	pool := &DrawPool{CommitteeSize: int(genesis.CommitteeSize), domainLimit: GetDomainLimit(genesis)}
	maxDomainLimit := getMaxDomainLimit(genesis)
	var drawable []*Operator
	sizes := domainSizes{}
	for _, operator := range registry.Operators {
		if operator.IsDrawable() {
			drawable = append(drawable, operator)
			sizes[operator.FailureDomain]++
		}
	}
	spareCapacity := sizes.computeCapacity(maxDomainLimit) - pool.CommitteeSize
	if spareCapacity < 0 {
		return nil, newRejection(ErrNoCommittee,
			"%d active, registered operators in %d failure domains cannot fill a committee of %d with at most %d per domain",
			len(drawable), len(sizes), pool.CommitteeSize, maxDomainLimit)
	}

	isSkipped := map[protocol.OperatorID]bool{}
	for _, operator := range listUnavailable(drawable) {
		// A repair that drew lost operators would not restore the margin, so a reshare skips them all.
		if len(isSkipped) >= len(drawable)/skipDivisor && (!isReshare || operator.Availability != record.AvailabilityLost) {
			break
		}
		if sizes[operator.FailureDomain] <= maxDomainLimit {
			if spareCapacity == 0 {
				continue
			}
			spareCapacity--
		}
		sizes[operator.FailureDomain]--
		isSkipped[operator.ID] = true
	}
	for sizes.computeCapacity(pool.domainLimit) < pool.CommitteeSize {
		pool.domainLimit++
	}
	for _, operator := range drawable {
		if !isSkipped[operator.ID] {
			pool.Operators = append(pool.Operators, operator)
			pool.candidates = append(pool.candidates, candidate{record.EpochID{Operator: operator.ID,
				Epoch: operator.GetCurrentEpoch().Keys.Epoch}, operator.FailureDomain})
		}
	}
	return pool, nil
}

// listUnavailable returns the operators that are not online: lost before offline, then by the age of the transition.
func listUnavailable(operators []*Operator) []*Operator {
	unavailable := slices.DeleteFunc(slices.Clone(operators), func(o *Operator) bool {
		return o.Availability == record.AvailabilityOnline
	})
	slices.SortFunc(unavailable, func(a, b *Operator) int {
		return cmp.Or(cmp.Compare(b.Availability, a.Availability), cmp.Compare(a.AvailabilityIndex, b.AvailabilityIndex),
			cmp.Compare(a.ID, b.ID))
	})
	return unavailable
}

// rankCommittee takes candidates in the order of their ranks, passing over those whose domain is full.
func (p *DrawPool) rankCommittee(output *[64]byte) []record.EpochID {
	committee, sizes := make([]record.EpochID, 0, p.CommitteeSize), domainSizes{}
	for operator := range rankOperators(deriveRankingSeed(output, 0), p.Operators) {
		sizes[operator.FailureDomain]++
		if sizes[operator.FailureDomain] <= p.domainLimit {
			committee = append(committee, record.EpochID{Operator: operator.ID, Epoch: operator.GetCurrentEpoch().Keys.Epoch})
		}
		if len(committee) == p.CommitteeSize {
			break
		}
	}
	return committee
}

// ShuffleCommittee is rankCommittee before protocol version 3, in the order of a Fisher-Yates shuffle.
// It stores only the swapped indices, so its cost does not depend on the pool size.
func (p *DrawPool) ShuffleCommittee(seed *[64]byte) []record.EpochID {
	const wordsPerBlock = len(protocol.Digest{}) / 8
	committee := make([]record.EpochID, 0, p.CommitteeSize)
	swapped := make(map[int]int, p.CommitteeSize)
	resolveIndex := func(index int) int {
		if original, found := swapped[index]; found {
			return original
		}
		return index
	}
	sizes := domainSizes{}
	var block protocol.Digest
	for step := 0; len(committee) < p.CommitteeSize; step++ {
		if step%wordsPerBlock == 0 {
			block = protocol.ComputeDigest("draw-block", seed[:], binary.AppendUvarint(nil, uint64(step/wordsPerBlock)))
		}
		// The modulo bias is below 2^-47 for the largest pool.
		word := binary.BigEndian.Uint64(block[step%wordsPerBlock*8:])
		index := step + int(word%uint64(len(p.candidates)-step))
		drawn := &p.candidates[resolveIndex(index)]
		swapped[index] = resolveIndex(step)
		if sizes[drawn.domain] < p.domainLimit {
			sizes[drawn.domain]++
			committee = append(committee, drawn.EpochID)
		}
	}
	return committee
}
