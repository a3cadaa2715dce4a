// Package retention lets operators copy the ledger records that they enforce themselves, such as removals and links.
package retention

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

type server struct {
	*machine.Scope
	machine.Reader[Ledger]
	notice message.RetentionNotice
	// isServing holds the operators whose page is being read.
	isServing map[signature.PublicKey]bool
	// queued holds the latest request that has arrived while isServing was set.
	queued map[signature.PublicKey]*message.RetainedRecordRequest
}

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetLatestRecovery() state.Recovery
	GetRegistry() *state.Registry
	GetRetentionEndIndex() uint64
	ScanRetainedEntries(startIndex uint64, visit func(*state.RetainedEntry) bool) error
}

// Start starts the machine of every replica.
func Start(scope *machine.Scope) {
	s := &server{Scope: scope, Reader: machine.NewReader(scope, func(view *ledger.View) Ledger { return view }),
		isServing: make(map[signature.PublicKey]bool), queued: make(map[signature.PublicKey]*message.RetainedRecordRequest)}
	machine.HandleEvent(scope, func(machine.Committed) { s.broadcastChange() })
	machine.HandleEvent(scope, func(machine.LedgerReplaced) { s.broadcastChange() })
	machine.HandleEvent(scope, func(peer machine.Connected) {
		if peer.Role == machine.RoleOperator {
			s.sendNotice(peer.Key)
		}
	})
	machine.HandleMessage(scope, machine.RoleOperator, s.serveRequest)
}

func (s *server) broadcastChange() {
	view := s.GetView()
	if view.GetRetentionEndIndex() == s.notice.EndIndex {
		return
	}
	s.notice.EndIndex = view.GetRetentionEndIndex()
	for _, operator := range view.GetRegistry().Operators {
		s.sendNotice(operator.SigningKey)
	}
}

func (s *server) sendNotice(peer signature.PublicKey) {
	if s.notice.EndIndex > 0 && s.IsConnected(peer) {
		s.Send(peer, new(s.notice))
	}
}

// serveRequest sends nothing after an error: the operator asks another replica.
func (s *server) serveRequest(from machine.Peer, request *message.RetainedRecordRequest) {
	if request.StartIndex >= s.notice.EndIndex {
		return
	}
	if s.isServing[from.Key] {
		s.queued[from.Key] = request
		return
	}
	s.isServing[from.Key] = true
	s.RequestCertification(s.notice.EndIndex, record.CertificationQuorum, func(log *ledger.CertifiedLog, err error) {
		view, page := s.GetView(), &message.RetainedRecords{StartIndex: request.StartIndex}
		s.Offload(func() {
			if err == nil {
				err = fillPage(page, view, log)
			}
		}, func() {
			delete(s.isServing, from.Key)
			if next := s.queued[from.Key]; next != nil {
				delete(s.queued, from.Key)
				if next.StartIndex != request.StartIndex {
					s.Defer(func() { s.serveRequest(from, next) })
				}
			}
			if err == nil {
				s.Send(from.Key, page)
			}
		})
	})
}

// fillPage starts each page with the latest recovery, which proves that the page's checkpoint is on its branch.
func fillPage(page *message.RetainedRecords, view Ledger, log *ledger.CertifiedLog) error {
	if index := view.GetLatestRecovery().Index; index > 0 {
		recovery, err := log.ProveEntry(index)
		if err != nil {
			return err
		}
		page.AddEntry(recovery)
	}
	var proofErr error
	scanErr := view.ScanRetainedEntries(page.StartIndex, func(retained *state.RetainedEntry) bool {
		if retained.Index >= log.GetSize() {
			return false
		}
		var entry *record.CertifiedEntry
		entry, proofErr = log.ProveEntry(retained.Index)
		return proofErr == nil && page.AddEntry(entry)
	})
	return cmp.Or(scanErr, proofErr)
}
