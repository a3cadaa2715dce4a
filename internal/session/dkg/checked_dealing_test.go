package dkg_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestMemberReusesAShareCheckOnlyForTheSameDealing(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	s := cluster.NewSession(group.Ed25519)
	valid, invalid := *s.Dealings[0], *s.CorruptShares(1, allSeven, 1)
	unsigned := valid
	unsigned.Header.Signature[0] ^= 1
	for name, test := range map[string]struct {
		audited, offered protocol.Dealing
		expected         protocol.IndexSet
	}{
		"the same dealing": {valid, valid, 0b1},
		"another body":     {valid, protocol.Dealing{Header: valid.Header, Body: invalid.Body}, 0},
		"another header":   {unsigned, invalid, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, cluster)
			var accepted []protocol.IndexSet
			h.filter = func(e *envelope) {
				if sent, isAcknowledgement := e.Message.(*message.AcknowledgementSubmission); isAcknowledgement &&
					e.To == h.leader {
					accepted = append(accepted, sent.Acknowledgement.Accepted)
				}
			}
			leader, member := endpoint{h, h.leader}, s.GetMember(7).SigningKey
			leader.Send(member, &message.DisputeUpdate{Signed: s.Signed, NeedDealing: true})
			endpoint{h, cluster.Genesis.Referees[1].Key}.Send(member,
				&message.DisputeUpdate{Signed: s.Signed, Dealings: []protocol.Dealing{test.audited}})
			leader.Send(member, &message.DisputeUpdate{Signed: s.Signed, Held: 0b1,
				Dealings: []protocol.Dealing{test.offered}})
			h.loop.Advance(time.Second)
			if !slices.Equal(accepted, []protocol.IndexSet{test.expected}) {
				t.Fatalf("the acknowledged sets are %v, expected only %v", accepted, test.expected)
			}
		})
	}
}
