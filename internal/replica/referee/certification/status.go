package certification

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
)

// addProblems reports each peer whose root differs from the local one, at the largest size that both have signed.
// Raft cannot detect that: a compromised leader can give followers different entries with one index and term.
func (c *collector) addProblems(report *status.Replica) {
	for signer, list := range c.signatures {
		for _, signed := range slices.Backward(list) {
			own := c.signatures[c.ReplicaIndex].findSignature(signed.Size)
			if own == nil {
				continue
			}
			if name := c.Genesis.Referees[signer].Name; own.Root != signed.Root {
				report.AddNodeProblem(name, status.Degraded,
					"a replica is compromised or corrupt; keep every data directory, and see Forks in security.md",
					"%s and %s have different ledgers", name, c.Genesis.Referees[c.ReplicaIndex].Name)
			}
			break
		}
	}
}
