package signingservice

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxPendingJudgments bounds one coordinator's evidence that is being judged or proposed. It resends the rest.
const maxPendingJudgments = 4

// StartJudge starts a replica's machine for evidence of invalid partial signatures.
func StartJudge(c *Context) {
	pendingCounts := make([]int, len(c.Genesis.Coordinators))
	machine.HandleMessage(c, machine.RoleCoordinator, func(from machine.Peer, m *message.SigningEvidenceSubmission) {
		switch culprit := m.Evidence.SigningKey; {
		case c.GetView().GetRegistry().IsEjected(culprit):
			c.Send(from.Key, &message.EvidenceSettled{Culprit: culprit})
		case c.IsLeader(c.ReplicaIndex) && pendingCounts[from.Index] < maxPendingJudgments:
			pendingCounts[from.Index]++
			c.CheckAndPropose(c.NewCommand(&record.ConvictSigner{Evidence: m.Evidence}), func(_ uint64, err error) {
				pendingCounts[from.Index]--
				if err != nil {
					c.Logger.Debug("verdict was not recorded", "culprit", culprit, "error", err)
				}
			})
		}
	})
}
