package inventory

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// revocationHistory relates the revocations of tenants to the recoveries that they follow.
type revocationHistory struct {
	latestRecovery *record.Record
	// recoveryByTenant holds the last recovery that precedes a revocation of each tenant.
	recoveryByTenant map[string]*record.Record
	isRevokedKey     map[signature.PublicKey]bool
}

func getAction(body record.Body) record.Action {
	if signed, isAction := body.(*record.SignedAction); isAction {
		return signed.Action
	}
	return nil
}

func (h *revocationHistory) appendRecord(next *record.Record) {
	switch action := getAction(next.Body).(type) {
	case *record.RecoverReferee:
		h.latestRecovery = next
	case *record.RevokeTenant:
		h.recoveryByTenant[action.Name] = h.latestRecovery
	case *record.RevokeTenantKey:
		h.recoveryByTenant[action.Name], h.isRevokedKey[action.Key] = h.latestRecovery, true
	}
}

// readRevocationHistory covers the ledger, and the returned records that continue it. indices is the result of
// findCurrentIndices. Replicas of release 36c4681 supplied no proofs, so a time after the latest recovery suffices too.
func (c *collection) readRevocationHistory(indices map[protocol.Digest]uint64) (*revocationHistory, error) {
	view, isHeld := c.GetView(), make(map[protocol.Digest]bool)
	h := &revocationHistory{recoveryByTenant: make(map[string]*record.Record),
		isRevokedKey: make(map[signature.PublicKey]bool)}
	var readErr error
	scanErr := view.ScanRetainedEntries(0, func(retained *ledger.RetainedEntry) bool {
		var held *record.Record
		if held, readErr = view.GetRecord(retained.Index); readErr == nil {
			isHeld[retained.Digest] = true
			h.appendRecord(held)
		}
		return readErr == nil
	})
	for _, returned := range c.listRecords() {
		_, isCurrent := indices[returned.digest]
		isLater := h.latestRecovery != nil && returned.Time >= h.latestRecovery.Time &&
			record.GetRecovery(returned.Body) == nil
		if !isHeld[returned.digest] && (isCurrent || isLater) {
			h.appendRecord(&returned.Record)
		}
	}
	return h, errors.Join(scanErr, readErr)
}

// findRevokedCertificates returns the digests of the tenant certificates that an earlier recovery has lost, if
// administrators have revoked that tenant since. They could not name a key that their ledger lacked.
func (c *collection) findRevokedCertificates() (map[protocol.Digest]bool, error) {
	if len(c.listRecoveries()) == 0 && c.GetView().GetLatestRecovery().Index == 0 {
		return nil, nil
	}
	indices := c.findCurrentIndices()
	history, err := c.readRevocationHistory(indices)
	isRevoked := make(map[protocol.Digest]bool)
	for digest, returned := range c.records {
		var added protocol.Party
		switch action := getAction(returned.Body).(type) {
		case *record.AddTenant:
			added = action.Party
		case *record.AddTenantKey:
			added = action.Party
		}
		_, isCurrent := indices[digest]
		if recovery := history.recoveryByTenant[added.Name]; recovery != nil && !isCurrent &&
			!history.isRevokedKey[added.Key] {
			isRevoked[digest] = returned.Time < recovery.Time ||
				c.GetView().HasVersion5Rules() && !c.followsRecovery(returned, record.GetRecovery(recovery.Body).RestartTerm)
		}
	}
	return isRevoked, err
}

// followsRecovery reports whether an inclusion proof places returned after a recovery of restartTerm or later.
func (c *collection) followsRecovery(returned *returnedRecord, restartTerm uint64) bool {
	for _, candidate := range c.records {
		if recovery := record.GetRecovery(candidate.Body); recovery == nil || recovery.RestartTerm < restartTerm {
			continue
		}
		for _, earlier := range candidate.copies {
			for _, later := range returned.copies {
				if earlier.PrecedesOnBranch(later) {
					return true
				}
			}
		}
	}
	return false
}
