package inventory

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// The interval between repetitions of a notice doubles within these bounds. A notice can restart an operator's page
// request, so the interval must let the operator try every replica, and finish a transfer on a slow link.
const (
	minNoticeInterval = 5 * time.Second
	maxNoticeInterval = time.Minute
)

// retentionServer lets operators copy the records that they retain, and notes how far each has synced them.
type retentionServer struct {
	*Context
	notice message.RetentionNotice
	// noticeTime is that of the last broadcast or repetition of notice. The next repetition waits for noticeInterval.
	noticeTime, noticeInterval time.Duration
	// isServing holds the operators whose page is being read.
	isServing map[signature.PublicKey]bool
	// confirmations holds the latest one of each operator.
	confirmations map[signature.PublicKey]message.RetentionConfirmation
	// joinIndices caches Ledger.FindJoinIndex for the quorum members.
	joinIndices map[protocol.OperatorID]uint64
}

// StartRetentionServer starts that machine on a replica.
func StartRetentionServer(c *Context) {
	s := &retentionServer{Context: c, isServing: make(map[signature.PublicKey]bool),
		confirmations: make(map[signature.PublicKey]message.RetentionConfirmation),
		joinIndices:   make(map[protocol.OperatorID]uint64)}
	machine.HandleEvent(c, func(machine.Committed) { s.broadcastChange() })
	machine.HandleEvent(c, func(machine.LedgerReplaced) {
		clear(s.joinIndices)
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
	machine.HandleEvent(c, s.addQuorumStatus)
	machine.HandleEvent(c, func(replica *status.Replica) {
		// The read fails during a state transfer, which is a problem of its own.
		if hasGap, _ := c.GetView().HasRetentionGap(); hasGap {
			replica.AddProblem(status.Notice, "run `keyforge referee backup --output DIRECTORY`, and keep that archive",
				"no recorded backup covers the selection of protocol version 4, so a restore could undo earlier revocations")
		}
	})
}

// addQuorumStatus adds a problem if the operators that are online cannot confirm a record.
func (s *retentionServer) addQuorumStatus(replica *status.Replica) {
	if !s.GetView().HasVersion4Rules() {
		return
	}
	var query RetentionQuery
	err := s.countQuorumMembers(&query, func(operator *ledger.Operator) bool { return !operator.IsUnavailable() })
	if err != nil || query.ConfirmedCount >= query.RequiredCount { // A state transfer fails the read.
		return
	}
	remedy := "bring offline operators back, or retire those that will not return"
	if query.OmitsAdmissions {
		remedy = "bring offline operators back, or run `keyforge referee backup`, so that the new operators count"
	}
	replica.AddProblem(status.Degraded, remedy,
		"administrator actions and enrollments cannot be confirmed: %d of the required %d operators are online",
		query.ConfirmedCount, query.RequiredCount)
}

func (s *retentionServer) countConfirmations(query *RetentionQuery) {
	err := s.countQuorumMembers(query, func(operator *ledger.Operator) bool {
		return s.coversIndex(s.confirmations[operator.SigningKey], query.EndIndex)
	})
	if err != nil {
		s.ReportFailure(err)
		query.RequiredCount = s.Genesis.ComputePoolQuorum(len(s.GetView().GetRegistry().Operators))
	}
}

// countQuorumMembers sets the counts of query. It requires a quorum of the members, including the lost ones. A recovery
// may not learn of those that joined after its backup, so it also requires one of each pool since the latest recorded
// backup.
func (s *retentionServer) countQuorumMembers(query *RetentionQuery, isConfirming func(*ledger.Operator) bool) error {
	backupSize, backupErr := s.GetView().GetBackupSize()
	members, err := s.listQuorumMembers()
	if err := cmp.Or(backupErr, err); err != nil {
		return err
	}
	var earlier *RetentionQuery
	for poolSize, member := range members {
		requiredCount := min(s.Genesis.ComputePoolQuorum(poolSize), poolSize)
		if s.joinIndices[member.ID] >= max(backupSize, 1) && query.ConfirmedCount < requiredCount {
			earlier = &RetentionQuery{EndIndex: query.EndIndex, ConfirmedCount: query.ConfirmedCount,
				RequiredCount: requiredCount, OmitsAdmissions: true}
		}
		if isConfirming(member) {
			query.ConfirmedCount++
		}
	}
	query.RequiredCount = s.Genesis.ComputePoolQuorum(len(members))
	if earlier != nil && query.ConfirmedCount >= query.RequiredCount {
		*query = *earlier
	}
	return nil
}

func (s *retentionServer) coversIndex(confirmation message.RetentionConfirmation, endIndex uint64) bool {
	return confirmation.EndIndex >= endIndex && confirmation.RestartTerm == s.GetView().GetLatestRecovery().RestartTerm
}

// listQuorumMembers returns them in the order in which they joined, and adds them to s.joinIndices.
func (s *retentionServer) listQuorumMembers() (members []*ledger.Operator, err error) {
	view := s.GetView()
	for _, operator := range view.GetRegistry().Operators {
		if !operator.IsQuorumMember(s.Genesis) {
			continue
		}
		if _, isCached := s.joinIndices[operator.ID]; !isCached {
			joinIndex, err := view.FindJoinIndex(operator)
			if err != nil {
				return nil, err
			}
			s.joinIndices[operator.ID] = joinIndex
		}
		members = append(members, operator)
	}
	slices.SortFunc(members, func(a, b *ledger.Operator) int {
		return cmp.Compare(s.joinIndices[a.ID], s.joinIndices[b.ID])
	})
	return members, nil
}

func (s *retentionServer) broadcastChange() {
	view := s.GetView()
	if view.GetRetentionEndIndex() == s.notice.EndIndex {
		return
	}
	s.notice.EndIndex = view.GetRetentionEndIndex()
	s.noticeTime, s.noticeInterval = s.Now(), minNoticeInterval
	for _, operator := range view.GetRegistry().Operators {
		s.sendNotice(operator.SigningKey)
	}
}

// repeatNotice sends the notice, at most once per s.noticeInterval, to the operators that have not confirmed it.
// The notice or the confirmation may have been lost, and an operator repeats a confirmation only on a notice.
func (s *retentionServer) repeatNotice() {
	if s.Now() < s.noticeTime+s.noticeInterval {
		return
	}
	s.noticeTime, s.noticeInterval = s.Now(), min(2*s.noticeInterval, maxNoticeInterval)
	for _, operator := range s.GetView().GetRegistry().Operators {
		if !s.coversIndex(s.confirmations[operator.SigningKey], s.notice.EndIndex) {
			s.sendNotice(operator.SigningKey)
		}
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
