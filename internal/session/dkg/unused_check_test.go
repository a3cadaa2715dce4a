package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Dealers 6 and 7 deal late, and send nothing else but their combinations.
func TestBusyRunnerChecksLateDealingsByCombination(t *testing.T) {
	const lateDealers = 0b1100000
	for name, test := range map[string]struct{ victims, silent, unchecked protocol.IndexSet }{
		"valid shares":         {unchecked: lateDealers},
		"an invalid share":     {victims: 0b10, unchecked: lateDealers | 0b10},
		"three silent members": {silent: 0b1000101, unchecked: 0b1000101},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
			h.arbiter.IsBusy = true
			s := h.cluster.NewSession(group.Ed25519)
			s.Dealings[6] = s.CorruptShares(7, test.victims, 1)
			h.filter = func(e *envelope) {
				substituteDealings(s, e)
				switch sent := e.Message.(type) {
				case *message.DealResponse:
					if isSentBy(s, e, lateDealers) {
						e.Delay = 280 * time.Millisecond
					}
				case *message.UnusedCombination:
					dropFrom(s, e, test.silent)
				case *message.DisputeUpdate:
					if sent.Held&lateDealers != 0 {
						t.Errorf("the runner serves the dealers %v, expected no late one", sent.Held.ListIndices())
					}
				default:
					dropFrom(s, e, lateDealers)
				}
			}
			record := h.requireKey(s, allSeven&^lateDealers)
			if len(record.Dispute.ExcludedHeaders) != 2 || h.lateHeaderCount > 0 ||
				len(h.arbiter.UnusedDealings) != 2 {
				t.Fatalf("there are %d excluded headers, %d late ones and %d unused dealings, expected 2, 0 and 2",
					len(record.Dispute.ExcludedHeaders), h.lateHeaderCount, len(h.arbiter.UnusedDealings))
			}
			for _, unused := range h.arbiter.UnusedDealings {
				if expected := allSeven &^ test.unchecked; unused.CheckedBy != expected {
					t.Errorf("members %v have checked dealer %d, expected %v", unused.CheckedBy.ListIndices(),
						unused.Dealing.Header.Dealer, expected.ListIndices())
				}
			}
		})
	}
}

// Another runner has shown the member a different header.
func TestMemberComparesUnusedHeaders(t *testing.T) {
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	s := h.cluster.NewSession(group.Ed25519)
	for _, dealing := range []*protocol.Dealing{s.Dealings[6], s.CorruptShares(7, 0b10, 1)} {
		h.members[s.GetMember(1).SigningKey].HandleMessage(h.leader, &message.DisputeUpdate{Signed: s.Signed,
			UnusedHeaders: []protocol.Header{dealing.Header}})
	}
	h.loop.Advance(time.Second)
	h.requireEjected(s, 0b1000000, protocol.OffenseEquivocation)
}
