// Package plan derives advice from the ledger that no transition needs: which keys to repair, in which order, and how
// likely a draw is to succeed.
package plan

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetEpochIndex(epoch *state.Epoch) (uint64, error)
	GetGenesis() *protocol.Genesis
	GetRegistry() *state.Registry
	GetSize() uint64
	LoadExemptKeys() (map[uint64]state.ExemptKey, error)
	ScanCurrentKeys(startIndex, endIndex uint64, rowLimit int, visit func(*state.CurrentKey) bool) (uint64, error)
}

// RepairCandidate is a current generation that needs a reshare, and would gain from it.
type RepairCandidate struct {
	state.Generation
	LiveHolderCount int
}

// ScanOptions configure a RepairScan.
type ScanOptions struct {
	// MinLiveHolderCount is the margin.
	MinLiveHolderCount int
	// StartIndex is the ledger index at which the scan starts. It continues at index 0 after the last entry.
	StartIndex uint64
	// PageRowCount is the row limit of a read. A queue stops growing at QueueLength keys, plus those of one page.
	PageRowCount, QueueLength int
}

// RepairScan counts the current keys in one pass, and meanwhile returns those that need a reshare, fewest live holders
// first. Each count of live holders has a bounded queue, and a cursor from which that is refilled. So the first key is
// available after one page, and neither the memory nor the cost per key depends on the size of the ledger.
//
// It describes the holders of its first view. Only RepairPage.ReadKeys may run on another goroutine.
type RepairScan struct {
	// Report covers the keys that the pass has read, less those that RemoveKey has received.
	Report     RepairReport
	options    ScanOptions
	classifier *classifier
	order      scanOrder
	// countPosition is where the pass continues, and takenIndex the issue index of the last result of TakeKey.
	countPosition, takenIndex uint64
	// queues is indexed by the count of live holders.
	queues [protocol.MaxCommitteeSize + 1]keyQueue
	// pending is the page between PlanPage and AddPage.
	pending *RepairPage
}

// scanOrder maps ledger indices to positions: first the indices from startIndex to size, then the lower ones, and then
// those from size on.
type scanOrder struct{ startIndex, size uint64 }

func (o scanOrder) computePosition(index uint64) uint64 {
	if index >= o.size {
		return index
	}
	return (index + o.size - o.startIndex) % o.size
}

// computeRange returns the consecutive ledger indices from position on, up to endPosition.
func (o scanOrder) computeRange(position, endPosition uint64) (startIndex, endIndex uint64) {
	if position >= o.size {
		return position, endPosition
	}
	startIndex = (position + o.startIndex) % o.size
	return startIndex, min(startIndex+min(endPosition, o.size)-position, o.size)
}

type keyQueue struct {
	keys []state.Generation
	// isBehind is set if the queue lacks the keys from refillPosition on, because it was full when the pass read them.
	isBehind       bool
	refillPosition uint64
}

// NewRepairScan returns a scan that has read no key.
func NewRepairScan(view Ledger, options ScanOptions) (*RepairScan, error) {
	exemptKeys, err := view.LoadExemptKeys()
	order := scanOrder{options.StartIndex % view.GetSize(), view.GetSize()}
	return &RepairScan{options: options, order: order, takenIndex: order.startIndex,
		classifier: classifier{minLiveHolderCount: options.MinLiveHolderCount, exemptKeys: exemptKeys}.extendTo(view)}, err
}

// FindStartIndex returns a ledger index that no key of the latest admitted operator that is no live holder precedes.
func FindStartIndex(view Ledger) (uint64, error) {
	for _, operator := range slices.Backward(view.GetRegistry().Operators) {
		if index := slices.IndexFunc(operator.Epochs, (*state.Epoch).IsReferenced); index >= 0 && !operator.IsLiveHolder() {
			return view.GetEpochIndex(operator.Epochs[index])
		}
	}
	return 0, nil
}

// GetStartSize returns the size of the scan's first view.
func (s *RepairScan) GetStartSize() uint64 { return s.order.size }

// GetCountedSize returns the ledger size below which Report covers every key, or 0.
func (s *RepairScan) GetCountedSize() uint64 {
	if s.countPosition < s.order.size {
		return 0
	}
	return s.countPosition
}

// GetResumeIndex returns the StartIndex for a scan that replaces this one before it has returned all keys. Restarts
// therefore neither keep a pass from any part of the ledger, nor reread the repaired part first.
func (s *RepairScan) GetResumeIndex() uint64 {
	if s.GetCountedSize() > 0 {
		return s.takenIndex
	}
	index, _ := s.order.computeRange(s.countPosition, s.order.size)
	return index
}

// ExtendTo adds the keys up to a later view, which must have the same holders.
func (s *RepairScan) ExtendTo(view Ledger) { s.classifier = s.classifier.extendTo(view) }

// IsExhausted reports whether TakeKey has returned every key.
func (s *RepairScan) IsExhausted() bool {
	return s.countPosition == s.classifier.view.GetSize() &&
		!slices.ContainsFunc(s.queues[:], func(q keyQueue) bool { return q.isBehind || len(q.keys) > 0 })
}

// TakeKey removes the first queued key with the fewest live holders. It may have been superseded since it was read.
func (s *RepairScan) TakeKey() (key RepairCandidate, isFound bool) {
	for liveHolderCount := range s.queues {
		if queue := &s.queues[liveHolderCount]; len(queue.keys) > 0 {
			key, queue.keys = RepairCandidate{queue.keys[0], liveHolderCount}, queue.keys[1:]
			s.takenIndex = key.IssueIndex
			return key, true
		}
	}
	return key, false
}

// RemoveKey must receive each generation that an entry after the first view supersedes.
func (s *RepairScan) RemoveKey(issueIndex uint64, members []record.EpochID) {
	if s.order.computePosition(issueIndex) < s.countPosition {
		key := s.classifier.classifyKey(&state.CurrentKey{Generation: state.Generation{IssueIndex: issueIndex},
			Members: members})
		s.Report.updateGroups(&key, (*KeyGroup).removeKey)
	} else if s.pending != nil {
		s.pending.isSuperseded[issueIndex] = true
	}
}

// RepairPage is one read of a RepairScan.
type RepairPage struct {
	classifier *classifier
	order      scanOrder
	rowLimit   int
	// position advances toward endPosition.
	position, endPosition uint64
	// refilled is nil for a page of the pass.
	refilled *keyQueue
	keys     []classifiedKey
	// isSuperseded holds the issue indices from RemoveKey, which ReadKeys may or may not have seen.
	isSuperseded map[uint64]bool
}

// PlanPage returns the next read, or nil if none is needed or the last one has not reached AddPage.
func (s *RepairScan) PlanPage() *RepairPage {
	page := RepairPage{classifier: s.classifier, order: s.order, rowLimit: s.options.PageRowCount,
		position: s.countPosition, endPosition: s.classifier.view.GetSize()}
	if index := slices.IndexFunc(s.queues[:], func(q keyQueue) bool {
		return q.isBehind && 2*len(q.keys) < s.options.QueueLength
	}); index >= 0 {
		page.refilled = &s.queues[index]
		page.position, page.endPosition = page.refilled.refillPosition, s.countPosition
	}
	if s.pending != nil || page.position == page.endPosition {
		return nil
	}
	page.isSuperseded = make(map[uint64]bool)
	s.pending = new(page)
	return s.pending
}

// ReadKeys reads and classifies the page's keys. After an error, the scan cannot continue.
func (p *RepairPage) ReadKeys() error {
	for isRangeComplete := true; isRangeComplete && p.position < p.endPosition; {
		startIndex, endIndex := p.order.computeRange(p.position, p.endPosition)
		nextIndex, err := p.classifier.view.ScanCurrentKeys(startIndex, endIndex, p.rowLimit,
			func(current *state.CurrentKey) bool {
				if key := p.classifier.classifyKey(current); key.keyProperties != (keyProperties{}) {
					p.keys = append(p.keys, key)
				}
				return true
			})
		if err != nil {
			return err
		}
		p.position, isRangeComplete = p.position+nextIndex-startIndex, nextIndex == endIndex
	}
	return nil
}

// AddPage takes the result of PlanPage, after its ReadKeys.
func (s *RepairScan) AddPage(page *RepairPage) {
	s.pending = nil
	if queue := page.refilled; queue != nil {
		queue.refillPosition, queue.isBehind = page.position, page.position < s.countPosition
	} else {
		for index := range s.queues {
			if queue := &s.queues[index]; !queue.isBehind && len(queue.keys) >= s.options.QueueLength {
				queue.isBehind, queue.refillPosition = true, s.countPosition
			}
		}
		s.countPosition = page.position
	}
	for _, key := range page.keys {
		if page.isSuperseded[key.IssueIndex] {
			continue
		}
		queue, isCounted := &s.queues[key.LiveHolderCount], page.refilled == nil
		if isCounted {
			s.Report.updateGroups(&key, (*KeyGroup).AddKey)
		}
		if key.isRepairable && !key.lacksReplacement && (isCounted && !queue.isBehind || queue == page.refilled) {
			queue.keys = append(queue.keys, key.Generation)
		}
	}
}
