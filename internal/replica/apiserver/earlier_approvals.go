package apiserver

import (
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// The ledger consumes only the approvals that it records from protocol version 7. The API checks the earlier records,
// until their approvals have expired.

const (
	// maxRecordedApprovalLifetime bounds the time from a record to the expiry of its approvals.
	maxRecordedApprovalLifetime = protocol.MaxApprovalLifetime + protocol.MaxAuthorizationLifetime + protocol.MaxClockLag
	earlierApprovalPageSize     = 1000
)

// selectionRecord locates the record that has selected protocol version 7. It is zero if there is none.
type selectionRecord struct {
	index uint64
	time  record.Timestamp
}

// earlierApprovals describes one tenant's approved records before a selectionRecord.
type earlierApprovals struct {
	// usedIndices maps each ComputeUseDigest to a ledger index.
	usedIndices map[protocol.Digest]uint64
	requestIDs  map[protocol.RequestID]bool
}

// earlierApprovalIndex reads each tenant's records once per recovery. It is safe for concurrent use.
type earlierApprovalIndex struct {
	mutex    sync.Mutex
	recovery state.Recovery
	tenants  map[string]*earlierApprovals
}

// checkUnused refuses request if a record before selection has used its approvals, unless it repeats the request ID of
// such a record.
func (x *earlierApprovalIndex) checkUnused(
	view *ledger.View, selection selectionRecord, request *record.SpendingRequest,
) (err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if selection.index == 0 || time.Since(selection.time.ToTime()) > maxRecordedApprovalLifetime {
		x.tenants = nil
		return nil
	}
	if request.Approvals.PolicyEpoch != 0 || view.Size <= selection.index {
		return nil
	}
	if recovery := view.GetLatestRecovery(); x.tenants == nil || x.recovery != recovery {
		x.recovery, x.tenants = recovery, make(map[string]*earlierApprovals)
	}
	earlier := x.tenants[request.Tenant]
	if earlier == nil {
		if earlier, err = readEarlierApprovals(view, selection, request.Tenant); err != nil {
			return err
		}
		x.tenants[request.Tenant] = earlier
	}
	digest := request.Approvals.ComputeUseDigest(view.Genesis.ClusterID, nil, &request.Authorization)
	if index, isUsed := earlier.usedIndices[digest]; isUsed && !earlier.requestIDs[request.Authorization.RequestID] {
		return refusal.New(refusal.Rejected, "the approvals were used at ledger index %d, before protocol version 7; "+
			"create and approve a new request", index)
	}
	return nil
}

func readEarlierApprovals(view *ledger.View, selection selectionRecord, tenant string) (*earlierApprovals, error) {
	earlier := &earlierApprovals{make(map[protocol.Digest]uint64), make(map[protocol.RequestID]bool)}
	filter := &auditlog.Filter{Tenant: tenant, Since: selection.time.ToTime().Add(-maxRecordedApprovalLifetime)}
	for startIndex := uint64(0); startIndex < selection.index; {
		events, nextIndex, err := view.ListAuditEvents(filter, startIndex, earlierApprovalPageSize)
		if err != nil {
			return nil, err
		}
		for _, event := range events {
			if len(event.ApprovedBy) == 0 || event.LedgerIndex > selection.index {
				continue
			}
			used, err := log.GetBody[*record.SpendingRequest](&view.Log, event.LedgerIndex, "spending request")
			if err != nil {
				return nil, err
			}
			digest := used.Approvals.ComputeUseDigest(view.Genesis.ClusterID, nil, &used.Authorization)
			earlier.usedIndices[digest], earlier.requestIDs[used.Authorization.RequestID] = event.LedgerIndex, true
		}
		startIndex = nextIndex
	}
	return earlier, nil
}
