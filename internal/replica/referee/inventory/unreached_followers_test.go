package inventory_test

import (
	"strconv"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Operators return their records only to the leader and to reachedFollowerCount followers.
func TestFollowersWithoutOperatorsCompleteARecovery(t *testing.T) {
	for reachedFollowerCount := range 2 {
		t.Run(strconv.Itoa(reachedFollowerCount), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			f.loseRevocation()
			f.Intercept = func(m *refereetest.Message) {
				leader, receiver := int(f.Replicas[0].GetLeadership().Leader)-1, protocol.FindParty(f.Genesis.Referees, m.To)
				m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) && receiver >= 0 &&
					(leader < 0 || (receiver-leader+protocol.RefereeCount)%protocol.RefereeCount > reachedFollowerCount)
			}
			f.AcceptLoss()
			f.RequireEqual("the number of serving replicas", f.countServingReplicas(), len(f.Replicas))
			f.requireRevokedAuditor("former")
			f.createKey("vault")
		})
	}
}
