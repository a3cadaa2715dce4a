package ledger_test

import (
	"fmt"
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
