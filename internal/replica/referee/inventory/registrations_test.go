package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// loseVersion3Admission restores a backup that precedes one admission, the selection of version, the admissions of
// laterNames and a retirement.
func loseVersion3Admission(t *testing.T, version protocol.Version, laterNames ...string) fixture {
	f := startFixture(t, refereetest.Options{ProtocolVersion: protocol.Version3})
	f.createKey("vault")
	backup := f.TakeBackup()
	f.admitOperator("unretained")
	f.commitAction(&record.SetProtocolVersion{Version: version})
	for _, name := range laterNames {
		f.admitOperator(name)
	}
	f.commitAction(&record.Retire{Operator: f.Genesis.Operators[0].Name})
	f.Loop.Advance(time.Second)
	f.RestoreBackup(backup)
	f.AcceptLoss()
	return f
}

func TestRetirementIsReinstatedAfterALostAdmissionShiftsOperatorIDs(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version5} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			f := loseVersion3Admission(t, version, "retained")
			f.RequireSuccess(f.checkFirstOperatorRetired())
			f.createKey("later")
		})
	}
}

func TestRetirementIsReinstatedWithoutItsLostReplacement(t *testing.T) {
	f := loseVersion3Admission(t, protocol.Version5)
	knownissue.Bug{Name: "version-3-admission-voids-retirements"}.ExpectFailure(t, f.checkFirstOperatorRetired)
	f.RequireEqual("the count of records that were not reinstated", len(f.ListMissingKeys(f.Leader).Records), 1)
}
