package witness_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// A witness that has missed the latest segments would store a branch of the rolled-back disks, and a restore would then
// need every other witness to deny that.
func TestRolledBackReplicasSendNoSegmentAndNameTheCause(t *testing.T) {
	f := startFixture(t)
	f.modifyHeadReports(f.quorum.AcknowledgementCount,
		func(_ *refereetest.Message, report *message.HeadReport) { report.Head.Size += 1000 })
	f.RestartAllReplicas()
	f.Sent = nil
	f.WaitForLeader()
	size := f.commitEntry()
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the count of sent segments", len(f.groupPieces()), 0)
	refused := f.RequireRefusal(f.waitForResult(f.Leader.RequestReadBarrier), refusal.NoQuorum)
	problems := fmt.Sprint(f.Leader.GetStatus().Problems)
	if !strings.Contains(refused.Error(), "rolled back") || strings.Count(problems, "rolled back") != 1 {
		t.Fatalf("the refusal is %q and the problems are %s, expected each to name the rollback once", refused.Error(),
			problems)
	}
	if err := f.Leader.CheckReadiness(); err == nil || !strings.Contains(err.Error(), "rolled back") {
		t.Errorf("the readiness check returns %v, expected the rollback", err)
	}
	f.Intercept = nil
	f.requireCertification(f.Replicas...)
	f.RequireSuccess(f.Leader.CheckReadiness())
	f.RequireSuccess(f.certifySize(f.Leader, size))
}
