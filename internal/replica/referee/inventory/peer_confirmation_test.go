package inventory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// pollLeaderConfirmation reports whether the leader confirms its retained records within the API's timeout.
func (f fixture) pollLeaderConfirmation() bool {
	for range 200 {
		if f.Leader.CheckRetention(f.Leader.GetView().GetRetentionEndIndex()) == nil {
			return true
		}
		f.Loop.Advance(10 * time.Millisecond)
	}
	return false
}

// The quorum of 9 operators is 6. Operator 8 exchanges no message with the leader.
func TestOperatorsThatOnlyTheLeaderLacksConfirmRecords(t *testing.T) {
	for name, test := range map[string]struct {
		silentCount int
		// forgedCount is the number of followers whose confirmations are replaced by forged.
		forgedCount int
		forged      message.RetentionConfirmation
		isConfirmed bool
	}{
		"quorum":             {silentCount: 3, isConfirmed: true},
		"two followers deny": {silentCount: 3, forgedCount: 2, isConfirmed: true},
		"no quorum":          {silentCount: 4},
		"one follower lies":  {silentCount: 4, forgedCount: 1, forged: message.RetentionConfirmation{EndIndex: 1 << 40}},
		"other restart terms": {silentCount: 4, forgedCount: 4,
			forged: message.RetentionConfirmation{EndIndex: 1 << 40, RestartTerm: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, refereetest.Options{OperatorCount: 9})
			f.commitAction(&record.AddAuditor{Party: ledgertest.NewParty("former")})
			leaderIndex := slices.Index(f.Replicas, f.Leader)
			leader, operator := f.Genesis.Referees[leaderIndex].Key, f.Genesis.Operators[8].SigningKey
			f.silenceOperators(0, test.silentCount)
			dropSilent := f.Intercept
			f.Intercept = func(m *refereetest.Message) {
				dropSilent(m)
				m.IsDropped = m.IsDropped || m.From == operator && m.To == leader || m.From == leader && m.To == operator
				_, isConfirmation := m.Content.(*message.RetentionConfirmation)
				for offset := 1; isConfirmation && offset <= test.forgedCount; offset++ {
					if m.From == f.Genesis.Referees[(leaderIndex+offset)%protocol.RefereeCount].Key {
						m.Content = new(test.forged)
					}
				}
			}
			f.commitAction(&record.RevokeAuditor{Name: "former"})
			if isConfirmed := f.pollLeaderConfirmation(); isConfirmed != test.isConfirmed {
				t.Fatalf("the leader confirms the revocation: %t, expected %t", isConfirmed, test.isConfirmed)
			}
		})
	}
}
