package ledger_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// recordCommands returns valid and invalid commands that follow the fixture's ledger, and commits them to it.
func recordCommands(f fixture) (commands [][]byte, rejections []string) {
	submit := func(command *state.Command) state.Result {
		result := f.SubmitCommand(command)
		commands, rejections = append(commands, wire.Encode(command)), append(rejections, fmt.Sprint(result.Rejection))
		return result
	}
	for index := range 3 {
		vaultID := fmt.Sprint("vault-", index)
		forgedOpen := f.NewOpenCommand(vaultID, group.Ed25519)
		forgedOpen.Body.(*record.Open).DrawProof[40]++
		submit(forgedOpen)
		opened := submit(f.NewOpenCommand(vaultID, group.Ed25519)).Session
		session := f.LoadSession(protocoltest.Require(f.GetView().GetDescriptor(opened)), nil)
		issue := ledgertest.NewIssueCommand(session, session.IssueUnanimous(), nil)
		if index == 1 {
			keyRecord, recoveryData := session.IssueDisputed(protocol.NewIndexRange(3), session.GetAllIndices()&^
				protocol.NewIndexRange(3))
			issue = ledgertest.NewIssueCommand(session, keyRecord, recoveryData)
		}
		forgedIssue := new(state.Command)
		protocoltest.Require(0, wire.Decode(wire.Encode(issue), forgedIssue))
		forgedIssue.Body.(*record.Issue).Key.OffsetProof[0]++
		submit(forgedIssue)
		submit(issue)
		submit(issue)
	}
	// A draw from the earlier pool would have the members' earlier epochs.
	for operator := range f.Operators {
		submit(state.NewCommand(ledgertest.Now, f.newRegistration(protocol.OperatorID(operator), 2)))
	}
	submit(f.NewOpenCommand("last", group.Ed25519))
	return commands, rejections
}

func TestAnnouncedCommandsHaveTheSameEffects(t *testing.T) {
	f := newWitnessedFixture(ledgertest.NewCluster(6, 4, 3))
	initial := f.Store.(*kvtest.Memory).Clone()
	commands, rejections := recordCommands(f)
	requireEqual(t, "the number of keys", f.GetView().Counters.Keys, 3)
	for _, announcedCount := range []int{1, 2, 5, len(commands)} {
		for _, runsTasks := range []bool{true, false} {
			store := initial.Clone()
			replica := protocoltest.Require(ledger.Load(store, f.Genesis))
			for index, encoded := range commands {
				if index%announcedCount == 0 {
					// The first one is that of a deposed leader, and is never applied.
					announced := slices.Concat([][]byte{slices.Clone(commands[0])},
						commands[index:min(index+announcedCount, len(commands))])
					for _, task := range replica.AnnounceCommands(announced) {
						if runsTasks {
							task()
						}
					}
				}
				batch := store.NewBatch()
				result := protocoltest.Require(replica.Apply(batch, encoded))
				requireEqual(t, fmt.Sprint("the rejection of command ", index), fmt.Sprint(result.Rejection), rejections[index])
				protocoltest.Require(0, batch.Commit(kv.NoSync))
				replica.Publish()
			}
			if !slices.Equal(listRows(store), listRows(f.Store)) {
				t.Errorf("the rows differ with %d commands per announcement, and runsTasks %t", announcedCount, runsTasks)
			}
		}
	}
}

func TestRecentIssuesEqualTheStoredOnesAlsoAfterPruning(t *testing.T) {
	f := newFixtureAtVersion(protocol.Version6)
	f.AnnouncesCommands = true
	before := f.GetView()
	first := f.IssueKey("a", group.Secp256k1).Index
	f.ReshareKey("a", 3)
	if f.GetView().FindRecentIssue(first) == nil || before.FindRecentIssue(first) != nil {
		t.Fatal("the issue is not cached, or an earlier view shows it")
	}
	for _, expected := range [][]int{{0, 1, 2, 3}, {0, 3}} {
		f.requireStoredGenerations(t, "a", expected...)
		cached, stored := f.GetView(), protocoltest.Require(ledger.Load(f.Store, f.Genesis)).GetView()
		for index := uint64(1); index < stored.Size; index++ {
			for _, read := range []func(*ledger.View) (any, error){
				func(view *ledger.View) (any, error) { return view.GetEntryOrStub(index) },
				func(view *ledger.View) (any, error) { return view.GetKeyRecord(index) },
				func(view *ledger.View) (any, error) { return view.ReadSegment(index, 0) },
			} {
				actual, _ := read(cached)
				if expected, _ := read(stored); !reflect.DeepEqual(actual, expected) {
					t.Errorf("the %T at index %d differs from the stored one", actual, index)
				}
			}
		}
		f.PruneEntries()
	}
}

func TestCheckedDigestCoversOnlyTheSameRecord(t *testing.T) {
	f := newFixtureAtVersion(protocol.Version6)
	f.AnnouncesCommands = true
	session := f.OpenSession("a", group.Ed25519)
	issue := ledgertest.NewIssueCommand(session, session.IssueUnanimous(), nil)
	protocoltest.Require(0, f.GetView().CheckCommand(issue))
	issue.Body.(*record.Issue).Key.OffsetProof[0]++
	if err := f.SubmitCommand(issue).Rejection; !errors.Is(err, state.ErrInvalid) {
		t.Fatalf("the changed record has the rejection %v, expected %v", err, state.ErrInvalid)
	}
	issue.Body.(*record.Issue).Key.OffsetProof[0]--
	protocoltest.Require(0, f.GetView().CheckCommand(issue))
	f.CommitCommand(issue)
}

func TestPrecomputedProofsEndWithTheirKeys(t *testing.T) {
	f := newFixtureAtVersion(protocol.Version6)
	session := f.OpenSession("a", group.Ed25519)
	issue := ledgertest.NewIssueCommand(session, session.IssueUnanimous(), nil)
	commands := [][]byte{wire.Encode(issue), wire.Encode(f.NewOpenCommand("b", group.Ed25519))}
	for _, task := range f.AnnounceCommands(commands) {
		task()
	}
	signer := f.Genesis.Referees[issue.Body.(*record.Issue).Verifications[0].Signer]
	signer.Key = ledgertest.NewParty("replacement").Key
	f.CommitAction(ledgertest.NewVRFKeyChange(f.GetView().GetAuthority(), "next-vrf", signer))
	for index, encoded := range commands {
		batch := f.Store.NewBatch()
		if err := protocoltest.Require(f.Apply(batch, encoded)).Rejection; !errors.Is(err, state.ErrInvalid) {
			t.Errorf("command %d has the rejection %v, expected %v", index, err, state.ErrInvalid)
		}
		batch.Close()
	}
}
