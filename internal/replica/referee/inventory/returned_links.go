package inventory

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// linkID identifies a link independently of its record's time and of its signature.
type linkID struct {
	rootDigest  protocol.Digest
	sequence    uint64
	spendingKey string
}

func getLinkID(view Ledger, e *record.ExtendChain) linkID {
	link := e.Chain.GetHighestLink()
	return linkID{e.Chain.Root.ComputeDigest(view.GetGenesis().ClusterID), link.Sequence, string(link.SpendingKey)}
}

// deleteRecordedLinks deletes from isMissing the links among records that the ledger holds with another time, because
// an operator has returned them to a serving ledger.
func deleteRecordedLinks(view Ledger, records []*returnedRecord, isMissing map[protocol.Digest]bool) error {
	missingDigests := make(map[linkID][]protocol.Digest)
	for _, returned := range records {
		if link, isLink := returned.Body.(*record.ExtendChain); isLink && isMissing[returned.digest] {
			id := getLinkID(view, link)
			missingDigests[id] = append(missingDigests[id], returned.digest)
		}
	}
	if len(missingDigests) == 0 {
		return nil
	}
	var readErr error
	scanErr := view.ScanRetainedEntries(0, func(retained *ledger.RetainedEntry) bool {
		var entry *record.Record
		if entry, readErr = view.GetRecord(retained.Index); readErr != nil {
			return false
		}
		if link, isLink := entry.Body.(*record.ExtendChain); isLink {
			for _, digest := range missingDigests[getLinkID(view, link)] {
				delete(isMissing, digest)
			}
		}
		return true
	})
	return cmp.Or(scanErr, readErr)
}
