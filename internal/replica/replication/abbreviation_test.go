package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const omittedPart = "-omitted"

// proposeAbbreviated proposes count commands in one batch, and waits for their acknowledgements.
func (c *testCluster) proposeAbbreviated(leader ReplicaID, holders []ReplicaID, count int) {
	acknowledgedCount := 0
	for range count {
		c.commandCount++
		short := Abbreviation{fmt.Append(nil, c.commandCount), uint32(c.commandCount), slices.Clone(holders)}
		if err := c.getReplica(leader).node.ProposeAbbreviated(fmt.Append(nil, c.commandCount, omittedPart), short,
			func(_ any, err error) {
				if err == nil {
					acknowledgedCount++
				}
			}); err != nil {
			c.t.Fatal(err)
		}
	}
	c.waitUntil("the commands are acknowledged", 200*time.Millisecond, func() bool { return acknowledgedCount == count })
}

// The quorum needs both holders, so each entry that one lacks must be retransmitted.
func TestHoldersExpandEntriesOrGetThemAgain(t *testing.T) {
	t.Parallel()
	const count = 5
	for missingOffset := range count + 1 {
		c, ids := startCluster(t, 1, Limits{})
		c.commitCommands(ids[0], 1)
		c.crashReplicas(ids[3:]...)
		missing, expandedCount := uint32(c.commandCount+1+missingOffset), 0
		for _, id := range ids[1:3] {
			c.getReplica(id).node.config.ExpandCommand = func(prefix, abbreviated []byte, checksum uint32) []byte {
				if id == ids[1] && checksum == missing {
					return nil
				}
				expandedCount++
				return slices.Concat(prefix, abbreviated, []byte(omittedPart))
			}
		}
		c.proposeAbbreviated(ids[0], ids[1:3], count)
		if expandedCount != count+missingOffset {
			t.Errorf("%d entries were expanded, expected %d", expandedCount, count+missingOffset)
		}
		c.startReplicas(ids[3:]...)
		c.waitForConvergence(ids...)
	}
}

func TestInvalidAbbreviationsTruncateOnlyTheirMessage(t *testing.T) {
	t.Parallel()
	n := &Node{config: Config{ExpandCommand: func(_, _ []byte, checksum uint32) []byte { return make([]byte, checksum) }}}
	for _, test := range []struct {
		abbreviated   []abbreviatedEntry
		expectedCount int
	}{
		{[]abbreviatedEntry{{3, 1}, {1<<32 - 1, 1}}, 3},
		{[]abbreviatedEntry{{2, 1}}, 2},
		{[]abbreviatedEntry{{1, 2 + MaxCommandSize}, {2, 1}, {0, 1}}, 1},
	} {
		m := &raftMessage{entries: []entry{{1, []byte{entryCommand}}, {1, []byte{entryCommand}}, {1, nil}},
			abbreviated: test.abbreviated}
		if n.expandEntries(m); len(m.entries) != test.expectedCount {
			t.Errorf("%v leaves %d entries, expected %d", test.abbreviated, len(m.entries), test.expectedCount)
		}
	}
}
