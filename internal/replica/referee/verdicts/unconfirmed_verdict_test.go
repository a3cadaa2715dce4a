package verdicts_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// The victim gives its evidence after the backup, and then loses its disk. No operator stores the verdict.
func TestUnconfirmedEjectionIsReinstatedOrListed(t *testing.T) {
	r := startInvalidShareRun(t, func(r *invalidShareRun, m *refereetest.Message) bool {
		hasRefused := len(refereetest.ListSent[*message.Refusal](r.Cluster)) > 0
		return hasRefused && m.To == r.victim ||
			m.From == r.cheater && refereetest.HasType[*message.JustificationSubmission](m)
	})
	backup := r.TakeBackup()
	r.RequireEqual("the verdict count after the backup", len(r.Leader.GetView().Registry.Verdicts), 0)
	r.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetainedRecordRequest](m) }
	r.RestartOperator(r.session.GetMember(2).Operator)
	r.WaitUntil("the dealer is ejected", 10*time.Second, r.isCheaterEjected)
	r.RestoreOperator(r.session.GetMember(2).Operator)
	missing := r.RestoreBackup(backup)
	r.Intercept = nil
	r.AcceptLoss()
	r.Loop.Advance(time.Minute)
	knownissue.Bug{Name: "verdict-lost-unlisted"}.ExpectFailure(t, func() error {
		if missing.IsComplete() && len(missing.Records) == 0 && !r.isCheaterEjected() {
			return errors.New("the dealer is active again, and a complete list omits its verdict")
		}
		return nil
	})
}
