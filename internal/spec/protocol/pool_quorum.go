package protocol

// ComputePoolQuorum returns how many operators of a pool confirm a record, and how many a recovery waits for. Two such
// sets share more than CommitteeSize - Threshold operators, which bounds those that lie or have lost their records.
// journal/confirmation-quorum.md has the argument for pools that change.
func (g *Genesis) ComputePoolQuorum(poolSize int) int {
	return (poolSize+int(g.CommitteeSize-g.Threshold))/2 + 1
}
