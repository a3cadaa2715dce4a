package closing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRemovedHolderErasesTheSharesOfManyClosedVaults(t *testing.T) {
	const keyCount = 60
	for status, timeout := range map[state.Status]time.Duration{state.StatusRetired: 15 * time.Second,
		state.StatusEjected: 45 * time.Second} {
		t.Run(status.String(), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5, StoppedOperatorCount: 1,
				Settings: machine.Settings{ClosingDelay: closingDelay}})
			for index := range keyCount {
				c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, fmt.Sprint(index)), 5*time.Second))
				c.Leader.SubmitTenantRecord(ledgertest.NewClosingRequest(c.Leader.GetView(),
					c.GetKey(c.Leader, fmt.Sprint(index)).Record.PublicKey, c.Genesis.Tenants[0].Name, false,
					c.ReadWallClock().Add(time.Minute)), func(_ uint64, err error) { c.RequireSuccess(err) })
			}
			c.StartOperator(c.Genesis.Operators[4].Name)
			c.Loop.Advance(2 * closingDelay)
			if removed := c.Genesis.Operators[0]; status == state.StatusRetired {
				c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: removed.Name}))
			} else {
				session := protocoltest.Require(protocol.NewSession(c.GetKey(c.Leader, "0").Descriptor))
				header := protocol.Header{Dealer: protocol.FindIndex(session.Members, removed.SigningKey),
					BodyDigest: protocol.ComputeBodyDigest(nil)}
				header.Signature = protocoltest.NewKey(removed.Name).Sign(session.ComputeHeaderDigest(&header))
				c.SendMessage(c.Genesis.Operators[1].SigningKey, c.Leader.GetIdentityKey(), &message.EvidenceSubmission{
					Culprit: removed.SigningKey, Evidence: *session.NewDealingEvidence(&protocol.Dealing{Header: header})})
			}
			c.Loop.Advance(10 * time.Second)
			c.RequireEqual("the status", int(c.Leader.GetView().Registry.Operators[0].Status), int(status))
			c.RequireEqual("the share count", int(c.Operators[0].GetStatus().ShareCount), keyCount)
			c.RequireEqual("the reshare count", int(c.Leader.GetView().Counters.Reshares), 0)
			c.TakeBackup()
			c.WaitUntil("the key file is obsolete", timeout, func() bool { return !c.Operators[0].GetStatus().KeyFileNeeded })
		})
	}
}
