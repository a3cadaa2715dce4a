package report

// Replica is the work of one referee replica.
type Replica struct {
	Name string `json:"name"`
	// IsLeader refers to the end of the measurement.
	IsLeader  bool    `json:"leader"`
	CPUPerKey float64 `json:"cpu_ms_per_key"`
}

// AddReplica appends replica, and updates LeaderCPURatio.
func (r *Report) AddReplica(replica Replica) {
	r.Replicas = append(r.Replicas, replica)
	var leaderCPU, followerCPU, followerCount float64
	for _, replica := range r.Replicas {
		if replica.IsLeader {
			leaderCPU = max(leaderCPU, replica.CPUPerKey)
		} else {
			followerCPU, followerCount = followerCPU+replica.CPUPerKey, followerCount+1
		}
	}
	r.LeaderCPURatio = ComputeRatio(leaderCPU*followerCount, followerCPU)
}
