package certification_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestReplicaSignsOnlyWhatSurvivesAPowerLoss(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		if signed, isSignature := m.Content.(*message.CheckpointSignature); isSignature {
			if durable := c.LoadDurableView(protocol.FindParty(c.Genesis.Referees, m.From)); durable.Size < signed.Size {
				t.Fatalf("a replica signed %d entries, of which %d are durable", signed.Size, durable.Size)
			}
		}
	}
	c.CreateKeys(c.Leader, 2)
	protocoltest.Require(certifyLedger(c, c.Followers[0], protocol.RefereeCount))
}

func TestStatusNamesAReplicaThatSignsAnotherLedger(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	diverged := c.Genesis.Referees[0]
	for _, isForked := range []bool{true, false} {
		c.Intercept = func(m *refereetest.Message) {
			if signed, isSignature := m.Content.(*message.CheckpointSignature); isSignature && isForked &&
				m.From == diverged.Key {
				signed.Root[0]++
				checkpoint := record.Checkpoint{Size: signed.Size, Root: signed.Root}
				signed.Signature = c.KeyFiles[diverged.Name].SigningKey.Sign(checkpoint.ComputeDigest(c.Genesis.ClusterID))
			}
		}
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault-"+c.Loop.Now().String()), time.Second))
		c.Loop.Advance(time.Second)
		problems := c.Replicas[1].GetStatus().Problems
		if slices.ContainsFunc(problems, func(p status.Problem) bool {
			return p.Node == diverged.Name && strings.Contains(p.Description, "different ledgers")
		}) != isForked {
			t.Fatalf("isForked is %t, and the problems are %+v", isForked, problems)
		}
	}
}
