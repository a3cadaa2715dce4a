package dispatch_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestLeaderSendsNoRecordToItsSigners(t *testing.T) {
	const keyCount = 8
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, keyCount)
	c.Loop.Advance(time.Second)
	view, issueCount := c.Leader.GetView(), 0
	for index := range view.Size {
		issue, isIssue := protocoltest.Require(view.GetRecord(index)).Body.(*record.Issue)
		if !isIssue {
			continue
		}
		issueCount++
		for replica, node := range c.Replicas {
			copyCount, expectedCount := 0, 1
			if node == c.Leader || int(issue.Verifications[0].Signer) == replica ||
				int(issue.Verifications[1].Signer) == replica {
				expectedCount = 0
			}
			for _, m := range c.Sent {
				if content, isReplication := m.Content.(*message.Replication); isReplication && m.To == node.GetIdentityKey() {
					copyCount += bytes.Count(content.Payload, wire.Encode(&issue.Key))
				}
			}
			c.RequireEqual("the copies of a record in a replica's Raft messages", copyCount, expectedCount)
			if node.GetView().ComputeCheckpoint().Root != view.ComputeCheckpoint().Root {
				t.Fatalf("the ledger of replica %d differs from the leader's", replica)
			}
		}
	}
	c.RequireEqual("the number of issues", issueCount, keyCount)
}
