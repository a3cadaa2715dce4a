package report

import "testing"

func TestLeaderCPURatioUsesTheFollowersMean(t *testing.T) {
	var r Report
	for _, replica := range []Replica{{CPUPerKey: 1}, {IsLeader: true, CPUPerKey: 6}, {CPUPerKey: 3}} {
		r.AddReplica(replica)
	}
	if r.LeaderCPURatio != 3 {
		t.Errorf("LeaderCPURatio is %v, expected 3", r.LeaderCPURatio)
	}
}
