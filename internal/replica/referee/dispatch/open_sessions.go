package dispatch

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/worker"
)

// openSessions mirrors which sessions the ledger shows as open, so that no worker's question reads a row.
type openSessions struct {
	ledgerSize, closedCount uint64
	isOpen                  map[uint64]bool // By open index.
}

// trackOpenSessions calls onChange after each change.
func trackOpenSessions(c *Context, onChange func()) *openSessions {
	o := &openSessions{isOpen: make(map[uint64]bool)}
	machine.HandleEvent(c, func(event machine.LedgerReplaced) {
		o.ledgerSize = event.Size
		clear(o.isOpen)
		if event.Size > 0 {
			sessions, err := c.GetView().ListOpenSessions()
			if err != nil {
				c.ReportFailure(err)
			}
			for _, session := range sessions {
				o.isOpen[session.OpenIndex] = true
			}
		}
		onChange()
	})
	machine.HandleEvent(c, func(event machine.Committed) {
		o.ledgerSize = c.GetView().GetSize()
		for index := range event.Results {
			if result := &event.Results[index]; result.ClosedSession != nil {
				delete(o.isOpen, result.ClosedSession.OpenIndex)
				o.closedCount++
			} else if result.Session != nil {
				o.isOpen[result.Session.OpenIndex] = true
			}
		}
		onChange()
	})
	return o
}

// GetSessionState implements worker.Host.
func (o *openSessions) GetSessionState(openIndex uint64) worker.SessionState {
	return worker.ClassifySession(o.isOpen[openIndex], openIndex, o.ledgerSize)
}
