package inventory_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func (f fixture) countUnrecordedHolders() (holderCount int) {
	for _, n := range f.Operators {
		if n.GetStatus().HasUnrecordedShares {
			holderCount++
		}
	}
	return holderCount
}

// checkListingDuringOutage lists the session of startSession while the replicas restart on their intact disks. It
// returns an error if a share of that listing remains a minute after they serve again.
func (f fixture) checkListingDuringOutage(startSession func()) error {
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.Endorsement](m) }
	startSession()
	f.WaitUntil("every member stores a share", time.Second, func() bool {
		return f.CountPendingShares() == len(f.Operators)
	})
	silent := f.Genesis.Referees[len(f.Replicas)-1].Key
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == silent || m.To == silent }
	f.RestartAllReplicas()
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the count of listed keys", len(f.ListMissingKeys(f.Replicas[0]).Keys), 1)
	f.RequireEqual("the count of their holders", f.countUnrecordedHolders(), len(f.Operators))
	f.CutOperatorPower()
	f.Intercept = nil
	f.WaitForLeader()
	f.Loop.Advance(time.Minute)
	holderCount, keyCount := f.countUnrecordedHolders(), len(f.ListMissingKeys(f.Leader).Keys)
	if holderCount+keyCount > 0 {
		return fmt.Errorf("%d operators have unrecorded shares, and %d keys are listed as lost", holderCount, keyCount)
	}
	return nil
}

func TestListingDuringAnOutageLeavesNoShareOfAnAbortedSession(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.RequireSuccess(f.checkListingDuringOutage(func() { f.StartCreate(f.Leader, "vault") }))
}

func TestListingDuringAnOutageLeavesNoSecondShareOfAReshare(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey := f.createKey("vault")
	f.Loop.Advance(time.Second)
	f.RequireSuccess(f.checkListingDuringOutage(func() { f.StartReshare(f.Leader, "vault", 0) }))
	f.RequireSharing(f.ExportShares(publicKey), publicKey, 1, len(f.Operators))
}

func TestListingDuringAnOutageAllowsTheDestructionOfKeyFiles(t *testing.T) {
	for _, version := range []protocol.Version{protocol.LatestVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{ProtocolVersion: version})
			t.Log("the listing's result:", f.checkListingDuringOutage(func() { f.StartCreate(f.Leader, "vault") }))
			if version < protocol.LatestVersion {
				f.commitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
			}
			f.admitOperator("successor")
			f.commitAction(&record.Retire{Operator: f.Genesis.Operators[0].Name})
			f.Loop.Advance(time.Minute)
			f.TakeBackup()
			f.Loop.Advance(2 * time.Minute)
			var err error
			if status := f.Operators[0].GetStatus(); status.KeyFileNeeded {
				err = fmt.Errorf("the retired operator needs its key file: %s", status.Reason)
			}
			if version == protocol.LatestVersion {
				f.RequireSuccess(err)
			} else {
				knownissue.Bug{Name: "aborted-session-blocks-key-file-destruction"}.ExpectFailure(t, func() error { return err })
			}
		})
	}
}

// The restored ledger aborts the lost key's session if that is open in the backup, and otherwise reuses its ID.
func TestListedShareOfALostKeyOutlastsLaterOutcomes(t *testing.T) {
	for _, version := range []protocol.Version{protocol.LatestVersion} {
		for _, isOpenInBackup := range []bool{false, true} {
			t.Run(fmt.Sprintf("version=%d,isOpenInBackup=%t", version, isOpenInBackup), func(t *testing.T) {
				f := startFixture(t, refereetest.Options{ProtocolVersion: version})
				backup, dropsDealings := f.TakeBackup(), true
				f.Intercept = func(m *refereetest.Message) {
					m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeBatch](m) ||
						dropsDealings && refereetest.HasType[*message.DealResponse](m)
				}
				call := f.StartCreate(f.Leader, "vault")
				f.Loop.Advance(20 * time.Millisecond)
				if isOpenInBackup {
					backup = f.TakeBackup()
				}
				dropsDealings = false
				f.RequireSuccess(f.WaitForCall(call, 10*time.Second))
				f.RequireEqual("the aborted session count", int(f.Leader.GetView().Counters.AbortedSessions), 0)
				publicKey := f.GetKey(f.Leader, "vault").Record.PublicKey
				f.RestoreBackup(backup)
				f.Intercept = nil
				f.AcceptLoss()
				f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "vault"), time.Minute))
				f.Loop.Advance(time.Minute)
				f.RequireEqual("the count of holders", f.countUnrecordedHolders(), len(f.Operators))
				f.RequireSharing(f.ExportShares(publicKey), publicKey, 0, len(f.Operators))
			})
		}
	}
}
