package inventory

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// retentionServer lets operators copy the records that they retain, and notes how far each has synced them.
type retentionServer struct {
	*Context
	notice message.RetentionNotice
	// isServing holds the operators whose page is being read.
	isServing map[signature.PublicKey]bool
	// confirmations holds the latest one of each operator.
	confirmations    map[signature.PublicKey]message.RetentionConfirmation
	recentAdmissions admissionScan
}

// admissionScan counts the admissions from ledger index backupSize to the one before nextIndex.
type admissionScan struct {
	backupSize, nextIndex uint64
	count                 int
}

// StartRetentionServer starts that machine on a replica.
func StartRetentionServer(c *Context) {
	s := &retentionServer{Context: c, isServing: make(map[signature.PublicKey]bool),
		confirmations: make(map[signature.PublicKey]message.RetentionConfirmation)}
	machine.HandleEvent(c, func(machine.Committed) { s.broadcastChange() })
	machine.HandleEvent(c, func(machine.LedgerReplaced) {
		s.recentAdmissions = admissionScan{}
		s.broadcastChange()
	})
	machine.HandleEvent(c, func(peer machine.Connected) {
		if peer.Role == machine.RoleOperator {
			s.sendNotice(peer.Key)
		}
	})
	machine.HandleMessage(c, machine.RoleOperator, s.serveRequest)
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, confirmation *message.RetentionConfirmation) {
		s.confirmations[from.Key] = *confirmation
	})
	startPeerConfirmations(s)
	machine.HandleEvent(c, func(replica *status.Replica) {
		// The read fails during a state transfer, which is a problem of its own.
		if hasGap, _ := c.GetView().HasRetentionGap(); hasGap {
			replica.AddProblem(status.Notice, "run `keyforge referee backup --output DIRECTORY`, and keep that archive",
				"no recorded backup covers the selection of protocol version 4, so a restore could undo earlier revocations")
		}
	})
}

// countConfirmations requires a quorum of the active operators, including the lost ones. A recovery may not learn of
// the admissions after its backup, so it also requires one of each pool since the latest recorded backup.
func (s *retentionServer) countConfirmations(query *RetentionQuery) {
	operators := s.GetView().GetRegistry().Operators
	admissionCount, err := s.countRecentAdmissions()
	if err != nil {
		s.ReportFailure(err)
		query.RequiredCount = s.Genesis.ComputePoolQuorum(len(operators))
		return
	}
	var earlier *RetentionQuery
	poolSize := 0
	for index, operator := range operators { // They are in order of admission.
		requiredCount := min(s.Genesis.ComputePoolQuorum(poolSize), poolSize)
		if index >= len(operators)-admissionCount && query.ConfirmedCount < requiredCount {
			earlier = &RetentionQuery{EndIndex: query.EndIndex, ConfirmedCount: query.ConfirmedCount,
				RequiredCount: requiredCount, OmitsAdmissions: true}
		}
		if operator.Status != ledger.StatusActive {
			continue
		}
		poolSize++
		if s.coversIndex(s.confirmations[operator.SigningKey], query.EndIndex) {
			query.ConfirmedCount++
		}
	}
	query.RequiredCount = s.Genesis.ComputePoolQuorum(poolSize)
	if earlier != nil && query.ConfirmedCount >= query.RequiredCount {
		*query = *earlier
	}
}

func (s *retentionServer) coversIndex(confirmation message.RetentionConfirmation, endIndex uint64) bool {
	return confirmation.EndIndex >= endIndex && confirmation.RestartTerm == s.GetView().GetLatestRecovery().RestartTerm
}

// countRecentAdmissions counts the retained admissions that the latest recorded backup lacks.
func (s *retentionServer) countRecentAdmissions() (int, error) {
	view, recent := s.GetView(), &s.recentAdmissions
	backupSize, err := view.GetBackupSize()
	if err != nil {
		return 0, err
	}
	if recent.backupSize != backupSize {
		*recent = admissionScan{backupSize: backupSize, nextIndex: backupSize}
	}
	admissionCount, err := view.CountRetainedAdmissions(recent.nextIndex)
	if err != nil {
		return 0, err
	}
	recent.count, recent.nextIndex = recent.count+admissionCount, max(recent.nextIndex, view.GetSize())
	return recent.count, nil
}

func (s *retentionServer) broadcastChange() {
	view := s.GetView()
	if view.GetRetentionEndIndex() == s.notice.EndIndex {
		return
	}
	s.notice.EndIndex = view.GetRetentionEndIndex()
	for _, operator := range view.GetRegistry().Operators {
		s.sendNotice(operator.SigningKey)
	}
}

func (s *retentionServer) sendNotice(peer signature.PublicKey) {
	if s.notice.EndIndex > 0 && s.IsConnected(peer) {
		s.Send(peer, new(s.notice))
	}
}

// serveRequest sends nothing after an error: the operator asks another replica.
func (s *retentionServer) serveRequest(from machine.Peer, request *message.RetainedRecordRequest) {
	if s.isServing[from.Key] || request.StartIndex >= s.notice.EndIndex {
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
			if err == nil {
				s.Send(from.Key, page)
			}
		})
	})
}

// fillPage repeats the latest recovery under the page's checkpoint, which proves that the other entries follow it.
func fillPage(page *message.RetainedRecords, view Ledger, log *ledger.CertifiedLog) error {
	if index := view.GetLatestRecovery().Index; index > 0 && index < page.StartIndex {
		recovery, err := log.ProveEntry(index)
		if err != nil {
			return err
		}
		page.AddEntry(recovery)
	}
	var proofErr error
	scanErr := view.ScanRetainedEntries(page.StartIndex, func(retained *ledger.RetainedEntry) bool {
		if retained.Index >= log.GetSize() {
			return false
		}
		var entry *record.CertifiedEntry
		entry, proofErr = log.ProveEntry(retained.Index)
		return proofErr == nil && page.AddEntry(entry)
	})
	return cmp.Or(scanErr, proofErr)
}
