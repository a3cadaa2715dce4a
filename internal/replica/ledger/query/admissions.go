package query

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// CountAdmissionsFrom counts the admissions from startIndex on, which must follow the selection of protocol version 4.
func (v *View) CountAdmissionsFrom(startIndex uint64) (admissionCount int, err error) {
	scanErr := v.ScanRetainedEntries(startIndex, func(retained *state.RetainedEntry) bool {
		var decoded *record.Record
		if decoded, err = v.GetRecord(retained.Index); err != nil {
			return false
		}
		if _, isAdmission := decoded.Body.(*record.Admit); isAdmission {
			admissionCount++
		}
		return true
	})
	return admissionCount, cmp.Or(scanErr, err)
}
