package transport

import (
	"fmt"
	"sync"
)

const (
	// minBacklogSize is the number of unsent bytes from which an operator's link counts toward maxTotalBacklogSize.
	minBacklogSize = 1 << 20
	// maxTotalBacklogSize bounds the unsent bytes of all such links together. Limits.MaxQueueSize alone lets ten
	// operators that do not read hold over 1 GiB.
	maxTotalBacklogSize = 128 << 20
)

// backlogTable holds the operators' links that have had minBacklogSize unsent bytes. The zero value is empty.
type backlogTable struct {
	mutex sync.Mutex
	links map[*link]struct{}
}

// limitBacklog follows a send on l. If the total exceeds its limit, it closes the link with the most unsent bytes.
func (t *backlogTable) limitBacklog(l *link) {
	if l.peer.role != RoleOperator || l.getQueueSize() < minBacklogSize {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.links == nil {
		t.links = make(map[*link]struct{})
	}
	t.links[l] = struct{}{}
	var largest *link
	largestSize, totalSize := 0, 0
	for other := range t.links {
		size := other.getQueueSize()
		if size < minBacklogSize || other.ctx.Err() != nil {
			delete(t.links, other)
			continue
		}
		totalSize += size
		if size > largestSize {
			largest, largestSize = other, size
		}
	}
	if totalSize > maxTotalBacklogSize {
		largest.abortLink(fmt.Errorf("the peer reads too slowly: its %d unsent bytes are the most of all operators, whose "+
			"total reached the limit of %d", largestSize, maxTotalBacklogSize))
	}
}

// removeLink lets the queue of a closed link be freed.
func (t *backlogTable) removeLink(l *link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.links, l)
}
