package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestOnlyTheSignedRecordExpandsAnIssue(t *testing.T) {
	commands, _ := recordCommands(newWitnessedFixture(ledgertest.NewCluster(6, 4, 3)))
	prefix, issueCount := []byte{7}, 0
	for _, encoded := range commands {
		command := new(state.Command)
		protocoltest.Require(0, wire.Decode(encoded, command))
		issue, isIssue := command.Body.(*record.Issue)
		if !isIssue {
			if state.ExpandIssue(prefix, encoded, 0, nil) != nil || state.ExpandIssue(prefix, encoded[:1], 0, nil) != nil {
				t.Errorf("a %T, or its first byte, expands", command.Body)
			}
			continue
		}
		issueCount++
		abbreviated, checksum := state.AbbreviateIssue(command, issue, encoded)
		expand := func(signer int, key []byte) []byte {
			return state.ExpandIssue(prefix, abbreviated, checksum, func(signed signature.Signature) []byte {
				if signed != issue.Verifications[signer].Signature {
					return nil
				}
				return key
			})
		}
		for signer := range issue.Verifications {
			key := wire.Encode(&issue.Key)
			if !bytes.Equal(expand(signer, key), slices.Concat(prefix, encoded)) || bytes.Contains(abbreviated, key) {
				t.Errorf("the abbreviation holds the key record, or signer %d expands it to another command", signer)
			}
			if key[len(key)/2]++; expand(signer, key) != nil || expand(signer, nil) != nil {
				t.Errorf("signer %d expands the command with a changed key record, or without one", signer)
			}
		}
	}
	requireEqual(t, "the number of issues", issueCount, 9)
}
