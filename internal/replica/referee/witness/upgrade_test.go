package witness_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func startVersion6Cluster(t *testing.T) *refereetest.Cluster {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version6})
	c.RegisterFirstEpochs()
	c.Loop.Advance(5 * time.Second)
	return c
}

// commitOutage leaves entries whose only witness is operator 3, which is isolated.
func commitOutage(c *refereetest.Cluster) {
	isolateOperators(c, 3)
	commitAvailability(c, record.AvailabilityLost, 0, 1, 2, 3)
	c.RequireEqual("the witness count", len(c.Leader.GetView().GetWitnessSet().Members), 1)
	commitAvailability(c, record.AvailabilityOnline, 0, 1, 2)
}

func selectVersion7(c *refereetest.Cluster) {
	c.Helper()
	c.RequireSuccess(c.Leader.CheckSelectionConditions(false))
	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.Version7}))
	requireKey(c, "vault")
}

func TestSelectionWaitsForAConfirmedLedger(t *testing.T) {
	for _, isStuck := range []bool{false, true} {
		t.Run(fmt.Sprint("isStuck ", isStuck), func(t *testing.T) {
			c := startVersion6Cluster(t)
			if isStuck {
				commitOutage(c)
			}
			c.Loop.Advance(5 * time.Second)
			firstName := c.Genesis.Operators[0].Name
			firstDisk, intercept := c.WitnessDisks[firstName], c.Intercept
			isolateOperators(c, 0, 1, 2, 3)
			c.RestartAllReplicas()
			c.EmptyWitnessStore(0)
			if !isStuck {
				c.EmptyWitnessStore(1)
			}
			c.Intercept = intercept
			c.WaitForLeader()
			c.Loop.Advance(5 * time.Second)
			refused := c.RequireRefusal(c.Leader.CheckSelectionConditions(true), refusal.InProgress)
			if !strings.Contains(refused.Message, "witnesses have lost their stores") {
				t.Fatalf("the refusal is %q, expected it to name the lost stores", refused.Message)
			}

			c.WitnessDisks[firstName] = firstDisk
			c.RestartOperator(0)
			c.Loop.Advance(5 * time.Second)
			selectVersion7(c)
		})
	}
}

func TestSelectionWaitsForAnAdmissionThatASmallSetHasNotWitnessed(t *testing.T) {
	c := startVersion6Cluster(t)
	commitOutage(c)
	admit := &record.Admit{Admission: ledgertest.NewAdmission(c.Genesis, "admitted", "admitted")}
	commitBody(c, admit.ProveTicket(c.Genesis.ClusterID, c.KeyFiles[c.Leader.GetStatus().Name].DeriveVRFKey()))
	c.StartOperator("admitted")
	commitBody(c, &record.RegisterEpoch{Operator: 4, Keys: protocol.NewKeyring(c.Genesis.ClusterID,
		c.KeyFiles["admitted"].SigningKey, 1, protocol.Secret{1}).GetEpochKeys()})
	c.Loop.Advance(5 * time.Second)
	refused := c.RequireRefusal(c.Leader.CheckSelectionConditions(true), refusal.InProgress)
	if !strings.Contains(refused.Message, "the admission of admitted") {
		t.Fatalf("the refusal is %q, expected it to name the admission", refused.Message)
	}
	isolateOperators(c)
	c.Loop.Advance(15 * time.Second)
	c.RequireSuccess(c.Leader.CheckSelectionConditions(true))
}

// The disks may be copies from before a selection whose set has witnessed later entries without operator 3.
func TestSmallSetAloneConfirmsNoLedgerThatAwaitsTheUpgrade(t *testing.T) {
	c := startVersion6Cluster(t)
	commitAvailability(c, record.AvailabilityLost, 0, 1, 2)
	c.Loop.Advance(5 * time.Second)
	f := &fixture{Cluster: c}
	for _, admitted := range c.Genesis.Operators {
		f.witnesses = append(f.witnesses, admitted.SigningKey)
	}
	f.modifyHeadReports(3, func(_ *refereetest.Message, report *message.HeadReport) { report.Head.Size += 1000 })
	c.RestartAllReplicas()
	c.WaitForLeader()
	c.Loop.Advance(5 * time.Second)
	refused := c.RequireRefusal(f.waitForResult(c.Leader.RequestReadBarrier), refusal.NoQuorum)
	if !strings.Contains(refused.Message, "rolled back") {
		t.Fatalf("the refusal is %q, expected it to name the rollback", refused.Message)
	}
	c.RequireRefusal(c.Leader.CheckSelectionConditions(true), refusal.InProgress)
	c.Intercept = nil
	c.Loop.Advance(5 * time.Second)
	c.RequireSuccess(f.waitForResult(c.Leader.RequestReadBarrier))
	selectVersion7(c)
}

// Operator 3 is the small set, operators 0 and 1 have empty stores, and operator 2 reports later entries.
func TestSmallSetAndEmptyStoresConfirmNoLedgerThatAwaitsTheUpgrade(t *testing.T) {
	c := startVersion6Cluster(t)
	commitAvailability(c, record.AvailabilityLost, 0, 1, 2)
	c.Loop.Advance(5 * time.Second)
	c.RequireEqual("the witness count", len(c.Leader.GetView().GetWitnessSet().Members), 1)
	firstName := c.Genesis.Operators[0].Name
	firstDisk := c.WitnessDisks[firstName]
	f := &fixture{Cluster: c}
	f.witnesses = append(f.witnesses, c.Genesis.Operators[2].SigningKey)
	f.modifyHeadReports(1, func(_ *refereetest.Message, report *message.HeadReport) { report.Head.Size += 1000 })
	c.RestartAllReplicas()
	c.EmptyWitnessStore(0)
	c.EmptyWitnessStore(1)
	c.WaitForLeader()
	c.Loop.Advance(5 * time.Second)
	refused := c.RequireRefusal(f.waitForResult(c.Leader.RequestReadBarrier), refusal.NoQuorum)
	if !strings.Contains(refused.Message, "2 of the 4 witnesses have lost their stores") {
		t.Fatalf("the refusal is %q, expected it to name the lost stores", refused.Message)
	}
	c.RequireRefusal(c.Leader.CheckSelectionConditions(true), refusal.InProgress)

	c.Intercept, c.WitnessDisks[firstName] = nil, firstDisk
	c.RestartOperator(0)
	c.Loop.Advance(5 * time.Second)
	c.RequireSuccess(f.waitForResult(c.Leader.RequestReadBarrier))
	selectVersion7(c)
}

// The admitted operator shares the failure domain of operator 3, so it is no witness until that operator is lost.
func TestWitnessedAdmissionDoesNotBlockTheSelection(t *testing.T) {
	const name = "admitted"
	c := startVersion6Cluster(t)
	admit := &record.Admit{Admission: ledgertest.NewAdmission(c.Genesis, name, c.Genesis.Operators[3].FailureDomain)}
	commitBody(c, admit.ProveTicket(c.Genesis.ClusterID, c.KeyFiles[c.Leader.GetStatus().Name].DeriveVRFKey()))
	c.StartOperator(name)
	commitBody(c, &record.RegisterEpoch{Operator: 4, Keys: protocol.NewKeyring(c.Genesis.ClusterID,
		c.KeyFiles[name].SigningKey, 1, protocol.Secret{1}).GetEpochKeys()})
	c.Loop.Advance(5 * time.Second)
	view := c.Leader.GetView()
	c.RequireEqual("the witnessed size", int(c.Leader.GetStatus().Witnessing.WitnessedSize), int(view.Size))
	if members := view.GetWitnessSet().Members; slices.Contains(members, 4) {
		t.Fatalf("the witnesses are %v, expected the domain limit to exclude operator 4", members)
	}
	commitOutage(c)
	c.Loop.Advance(5 * time.Second)
	if members := c.Leader.GetView().SelectFullWitnessSet(); !slices.Contains(members, 4) {
		t.Fatalf("the selection's witnesses are %v, expected operator 4 among them", members)
	}
	selectVersion7(c)
}

func TestRestoreEndsInASmallSetThatThePoolHasNotReplaced(t *testing.T) {
	c := startVersion6Cluster(t)
	backup := c.EncodeBackup()
	isolateOperators(c, 3)
	commitAvailability(c, record.AvailabilityLost, 3)
	c.RequireEqual("the witness count", len(c.Leader.GetView().GetWitnessSet().Members), 3)
	c.Loop.Advance(5 * time.Second)
	size := c.Leader.GetView().Size
	c.RecoverWithoutLoss(backup)
	c.RequireEqual("the index of the recovery", int(c.Leader.GetView().GetLatestRecovery().Index), int(size))
	c.Loop.Advance(time.Minute)
	selectVersion7(c)
}

// The only member of a replaced set returns, and denies the entries that others have witnessed in its place.
func TestRestoreDoesNotEndInAReplacedSet(t *testing.T) {
	c := startVersion6Cluster(t)
	backup := c.EncodeBackup()
	commitOutage(c)
	selectVersion7(c)
	size := c.Leader.GetView().Size
	c.DestroyReplicas()
	isolateOperators(c)
	fence, source := c.SignFence(), refereetest.RestoreSource{Backup: backup}
	marker, err := c.RestoreFromWitnesses(0, source, fence)
	c.RequireSuccess(err)
	c.RequireEqual("the restored size", int(marker.Ledger.Size), int(size))
}

func TestRestoreOfASmallSetNeedsTheDenialsOfThePool(t *testing.T) {
	c := startVersion6Cluster(t)
	commitAvailability(c, record.AvailabilityLost, 0, 1, 2)
	backup := c.EncodeBackup()
	c.DestroyReplicas()
	isolateOperators(c, 0, 1)
	_, err := c.RestoreFromWitnesses(0, refereetest.RestoreSource{Backup: backup}, c.SignFence())
	if !errors.Is(err, recovery.ErrUnprovable) || !strings.Contains(err.Error(), "2 of 4 witnesses can show") {
		t.Fatalf("the restore returned %v, expected a refusal that counts all four operators", err)
	}
}
