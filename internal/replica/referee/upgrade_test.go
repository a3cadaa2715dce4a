package referee_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

var selection = &record.SetProtocolVersion{Version: protocol.LatestVersion}

func requireText(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Errorf("the text is %q, expected it to contain %q", text, expected)
		}
	}
}

func TestLedgerOfAnEarlierVersionGetsNoRecordBeforeTheSelection(t *testing.T) {
	for _, version := range []protocol.Version{protocol.VersionFullCheck, protocol.Version5} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: version})
			for _, n := range []*referee.Node{c.Leader, c.Followers[0]} {
				if err := c.WaitForCall(c.StartCreate(n, "vault"), time.Second); !errors.Is(err, refusal.ErrNotLeader) {
					t.Errorf("the create returned %v, expected ErrNotLeader, which the API explains with the problem", err)
				}
			}
			requireText(t, c.Leader.GetStatus().Problems[0].Remedy, "set-protocol-version")
			for _, action := range []record.Action{new(record.RotatePool),
				&record.SetProtocolVersion{Version: protocol.Version5}} {
				requireText(t, c.RequireRefusal(c.SubmitAction(action), refusal.InProgress).Message, "set-protocol-version")
			}
			c.Loop.Advance(time.Minute)
			c.RequireEqual("the ledger's size", int(c.Leader.GetView().Size), 1)

			c.RequireSuccess(c.SubmitAction(selection))
			c.Loop.Advance(5 * time.Second)
			c.CreateKeys(c.Followers[0], 1)
			c.RequireRefusal(c.SubmitAction(&record.SetProtocolVersion{Version: version}), refusal.Rejected)
		})
	}
}

func TestSelectionAbortsAnOpenSessionAndItsVaultKeepsItsHash(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.VersionJointCheck})
	c.RegisterFirstEpochs()
	owner := c.GetOwner("vault")
	open := &record.Open{VaultHash: protocoltest.Require(c.Leader.GetView().ComputeVaultHash(owner)), Curve: group.Ed25519}
	command := state.NewCommand(c.ReadWallClock(), open)
	command.Owner = &owner
	c.RequireSuccess(c.Leader.GetReplica().Propose(wire.Encode(command), func(any, error) {}))
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the number of open sessions", len(protocoltest.Require(c.Leader.GetView().ListOpenSessions())), 1)
	c.RequireSuccess(c.SubmitAction(selection))
	c.Loop.Advance(5 * time.Second)
	c.RequireEqual("the number of aborted sessions", int(c.Leader.GetView().Counters.AbortedSessions), 1)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	if key := c.GetKey(c.Leader, "vault"); key.Session.VaultHash != open.VaultHash {
		t.Errorf("the vault hash is %s, expected %s", key.Session.VaultHash, open.VaultHash)
	}
}

// With 7 witnesses and a threshold of 5 of 7, 5 witnesses acknowledge a segment and 2 may be faulty.
func TestSelectionWaitsForItsConditionsAndForceForAnArchiveAndAQuorumOfWitnesses(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version5, CommitteeSize: 7,
		Threshold: 5, StoppedOperatorCount: 3})
	describeRefusal := func(isForced bool) string {
		return c.RequireRefusal(c.Leader.CheckSelectionConditions(isForced), refusal.InProgress).Message
	}
	stopped := c.Genesis.Operators[4:]
	requireText(t, describeRefusal(true), "4 of 7 witnesses are connected", stopped[0].Name)
	c.StartOperator(stopped[0].Name)
	requireText(t, describeRefusal(true), "the witnesses do not confirm the ledger")
	c.Loop.Advance(time.Second)
	requireText(t, describeRefusal(true), "an archive has reported 0 of the 1 ledger entries",
		"the endpoint of "+c.Leader.GetStatus().Name)
	c.Leader.ReportArchive(c.Genesis.Administrators[0].Key, 1)
	c.RequireSuccess(c.Leader.CheckSelectionConditions(true))
	c.Loop.Advance(time.Minute) // The report expires.
	requireText(t, describeRefusal(true), "an archive")

	c.StartOperator(stopped[1].Name)
	for _, party := range c.Genesis.Coordinators {
		c.Leader.HandleDisconnect(party.Key)
	}
	requireText(t, describeRefusal(false), "6 of 7 witnesses", "6 of 7 operators", "no coordinator",
		"an archive has reported 0 of the 1 ledger entries")
	c.StartOperator(stopped[2].Name)
	c.Leader.HandleConnect(c.Genesis.Coordinators[0].Key)
	requireText(t, describeRefusal(false), "an archive")
	c.Leader.ReportArchive(c.Genesis.Administrators[0].Key, 1)
	c.RequireSuccess(c.Leader.CheckSelectionConditions(false))
	if err := c.Followers[0].CheckSelectionConditions(true); !errors.Is(err, refusal.ErrNotLeader) {
		t.Errorf("a follower returned %v, expected ErrNotLeader", err)
	}
}

func TestSelectionIsBoundOnlyInAFormThatThePreviousReleaseDecodes(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version5})
	view := c.Leader.GetView()
	checkSelection := func(signed *record.SignedAction) error {
		signed.Action, signed.Expiry = selection, record.NewTimestamp(c.ReadWallClock().Add(time.Hour))
		signed.Approvals = ledgertest.SignAsQuorum(c.Genesis, signed.ComputeDigest(c.Genesis.ClusterID))
		return view.CheckCommand(state.NewCommand(c.ReadWallClock(), signed))
	}
	requireText(t, fmt.Sprint(checkSelection(&record.SignedAction{Binding: new(record.AuthorityBinding)})), "kind 63")
	signed := &record.SignedAction{Action: selection}
	signed.BindToAuthority(view.GetAuthority())
	c.RequireSuccess(checkSelection(signed))
	if !signed.IsBoundToAdministrators(view.GetAuthority()) {
		t.Errorf("the selection with nonce %x is not bound", signed.Nonce)
	}
}

func TestSelectionNeedsNoOverrideForOneAbsentWitnessOf31(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version5, CommitteeSize: 31,
		Threshold: 21, StoppedOperatorCount: 2})
	c.Leader.ReportArchive(c.Genesis.Administrators[0].Key, 1)
	requireText(t, c.RequireRefusal(c.Leader.CheckSelectionConditions(false), refusal.InProgress).Message,
		"29 of 31 witnesses are connected, expected 30, or 21 with --force")
	c.StartOperator(c.Genesis.Operators[29].Name)
	c.RequireSuccess(c.Leader.CheckSelectionConditions(false))
}

func TestStatusNamesTheNodesThatHaveNotProbedRecently(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version5, StoppedOperatorCount: 2})
	first, second := c.Genesis.Operators[2], c.Genesis.Operators[3]
	requireMissing := func(names string) {
		t.Helper()
		requireText(t, c.Leader.GetStatus().Problems[0].Description+".", "missing: "+names+".")
	}
	c.Leader.RecordProbe(first.SigningKey)
	requireMissing(second.Name)
	c.Loop.Advance(time.Minute)
	requireMissing(first.Name + ", " + second.Name)
}

// The previous release leaves such entries when it stops under load. Most reads wait for their certification.
func TestEntriesOfVersion6AreCertifiedBeforeTheSelection(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.Version6})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) }
	c.RegisterFirstEpochs()
	c.Loop.Advance(time.Second)
	c.RequireEqual("the uncertified entries", int(c.Leader.GetStatus().UncertifiedCount), len(c.Operators))
	c.RestartAllReplicas()
	c.Intercept = nil
	c.Loop.Advance(10 * time.Second)
	c.WaitForLeader()
	c.RequireEqual("the uncertified entries after the restart", int(c.Leader.GetStatus().UncertifiedCount), 0)
	c.RequireEqual("the ledger's size", int(c.Leader.GetView().Size), 1+len(c.Operators))
}
