package closing_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const closingDelay = 35 * time.Second

type cluster struct {
	*refereetest.Cluster
	key *query.Key
}

// startClosing returns a cluster with one vault, whose closing request expires after lifetime.
func startClosing(t *testing.T, lifetime time.Duration) cluster {
	return startClosingWithDelay(t, lifetime, closingDelay)
}

func startClosingWithDelay(t *testing.T, lifetime, delay time.Duration) cluster {
	options := refereetest.Options{OperatorCount: 5, Settings: machine.Settings{ClosingDelay: delay}}
	c := cluster{Cluster: refereetest.StartCluster(t, options)}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	c.key = c.GetKey(c.Leader, "vault")
	c.Leader.SubmitTenantRecord(ledgertest.NewClosingRequest(c.Leader.GetView(), c.key.Record.PublicKey,
		c.Genesis.Tenants[0].Name, false, c.ReadWallClock().Add(lifetime)), func(uint64, error) {})
	c.waitForState(state.VaultClosing, time.Second)
	return c
}

func (c cluster) getClosing() state.Closing {
	return protocoltest.Require(c.Leader.GetView().GetVault(c.key.Session.VaultHash)).Closing
}

func (c cluster) waitForState(expected state.VaultState, timeout time.Duration) {
	c.Helper()
	c.WaitUntil(fmt.Sprint("the vault is ", expected), timeout, func() bool { return c.getClosing().State == expected })
}

func TestProblemTakesItsStartAndDeadlineFromTheLedger(t *testing.T) {
	c := startClosing(t, time.Minute)
	requestTime := c.ReadWallClock()
	c.Loop.Advance(closingDelay / 2) // Nothing asks for the status meanwhile, as after a restart.
	problems := c.Leader.GetStatus().Problems
	problem := problems[len(problems)-1]
	deadline := problem.StartTime.Add(closingDelay).UTC().Format(time.RFC3339)
	if problem.StartTime.Sub(requestTime).Abs() > 2*time.Second || !strings.HasSuffix(problem.Description, deadline) {
		t.Errorf("the problem is %+v, expected a start at %s and the deadline %s", problem, requestTime, deadline)
	}
}

func TestWallClockJumpDoesNotShortenTheDelay(t *testing.T) {
	c := startClosing(t, time.Minute)
	for range closingDelay / time.Second {
		c.Loop.Advance(time.Second)
		c.WallClockOffset += 24 * time.Hour
	}
	if problems := fmt.Sprint(c.Leader.GetStatus().Problems); !strings.Contains(problems, "is closing") {
		t.Fatalf("the vault is %s and the problems are %s, expected a closing", c.getClosing().State, problems)
	}
	c.waitForState(state.VaultClosed, 5*time.Second)
}

func TestRestartsRepeatOnlyOneInterval(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.WaitUntil("one interval remains", closingDelay, func() bool { return c.getClosing().NextStep == 7 })
	for _, replica := range c.Replicas {
		c.RestartReplica(replica)
	}
	c.WaitForLeader()
	c.waitForState(state.VaultClosed, 2*closingDelay/record.LastClosingStep)
}

func TestExpiredRequestStartsNoDelay(t *testing.T) {
	startClosing(t, -time.Second).waitForState(state.VaultOpen, time.Second)
}

func TestRetirementDoesNotWaitForAClosedVault(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.waitForState(state.VaultClosed, 2*closingDelay)
	id := c.key.Session.Members[0].Operator
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Leader.GetView().Registry.Operators[id].Name}))
	c.WaitUntil("the member is retired", 10*time.Second, func() bool {
		return c.Leader.GetView().Registry.Operators[id].IsRemoved()
	})
	c.RequireEqual("the reshare count", int(c.Leader.GetView().Counters.Reshares), 0)
}

func TestRotationErasesTheSharesOfAClosedVaultOnlyWithAProof(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.waitForState(state.VaultClosed, 2*closingDelay)
	c.RequireRefusal(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), 5*time.Second), refusal.Rejected)
	holder, closeIndex := c.key.Session.Members[0].Operator, c.getClosing().ChangeIndex
	requireIgnoredProof := func(index uint64, signatureCount int) {
		entry := protocoltest.Require(ledgertest.CertifyView(c.Leader.GetView(), signatureCount).ProveEntry(index))
		c.SendMessage(c.Leader.GetIdentityKey(), c.Genesis.Operators[holder].SigningKey,
			&message.ClosedKeyProof{CertifiedEntry: *entry})
		c.Loop.Advance(time.Second)
		c.RequireEqual("the share count", int(c.Operators[holder].GetStatus().ShareCount), 1)
	}
	requireIgnoredProof(closeIndex, record.ErasureQuorum) // The epoch is in use.

	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.ClosedKeyQuery](m) }
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.Loop.Advance(15 * time.Second)
	c.TakeBackup()
	c.WaitUntil("holders ask for a proof", 2*time.Minute, func() bool {
		return len(refereetest.ListSent[*message.ClosedKeyQuery](c.Cluster)) >= len(c.key.Session.Members)
	})
	requireIgnoredProof(closeIndex, record.ErasureQuorum-1)
	requireIgnoredProof(closeIndex-1, record.ErasureQuorum)

	c.Intercept = nil
	c.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return c.HasEpochs(2) })
	c.RequireEqual("the share count", int(c.Operators[holder].GetStatus().ShareCount), 0)
	c.RequireEqual("the reshare count", int(c.Leader.GetView().Counters.Reshares), 0)

	c.Operators[holder].ReplayOutcomes()
	c.Loop.Advance(70 * time.Second)
	c.RequireEqual("the warning count after a replay", len(c.Operators[holder].GetStatus().Warnings), 0)
	c.RequireEqual("the problem count", len(c.Leader.GetStatus().Problems), 0)
}

func TestHolderErasesTheShareOfAClosedVaultWithoutALinkToTheLeader(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.waitForState(state.VaultClosed, 2*closingDelay)
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.Loop.Advance(15 * time.Second)
	holder, leader := c.key.Descriptor.Members[0], c.Leader.GetIdentityKey()
	c.RequireEqual("the share count before the backup", int(c.Operators[holder.Operator].GetStatus().ShareCount), 1)
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == holder.SigningKey && m.To == leader || m.From == leader && m.To == holder.SigningKey
	}
	c.TakeBackup()
	c.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return c.HasEpochs(2) })
	c.RequireEqual("the share count", int(c.Operators[holder.Operator].GetStatus().ShareCount), 0)
}

// A backup lacks its own record and the erasures that follow it.
func TestErasedShareOfAClosedVaultIsNotReportedLostAfterARestore(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.waitForState(state.VaultClosed, 2*closingDelay)
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.Loop.Advance(15 * time.Second)
	backup := c.TakeBackup()
	c.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return c.HasEpochs(2) })
	c.RestoreBackup(backup)
	c.AcceptLossAsAdministrators()

	holder := c.Operators[c.key.Session.Members[0].Operator]
	if status := holder.GetStatus(); !status.CaughtUp || status.LostShareCount > 0 || len(status.Warnings) > 0 {
		t.Errorf("the status is %+v, expected a caught-up operator without lost shares or warnings", status)
	}
	var exportErr error
	holder.ExportShare(c.key.Record.PublicKey, func(_ *operator.Share, err error) { exportErr = err })
	c.Loop.Advance(time.Second)
	if !errors.Is(exportErr, control.ErrNotFound) || !strings.Contains(exportErr.Error(), "closed") {
		t.Errorf("the export error is %v, expected ErrNotFound that names the closing", exportErr)
	}
	if problems := fmt.Sprint(c.Leader.GetStatus().Problems); !strings.Contains(problems, "erasure is not certified") {
		t.Errorf("the problems are %s, expected an uncertified erasure", problems)
	}
	c.TakeBackup()
	c.WaitUntil("no problem remains", 10*time.Second, func() bool { return len(c.Leader.GetStatus().Problems) == 0 })
}
