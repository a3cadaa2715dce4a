package witness_test

import (
	"testing"
	"time"
)

func TestBusyClusterProposesFewerSegments(t *testing.T) {
	f := startFixture(t)
	countProposals := func() int {
		f.requireCertification(f.Replicas...)
		startCount := f.GetMetric(f.Leader, "referee_proposed_segments_total")
		for end := f.Loop.Now() + time.Second; f.Loop.Now() < end; {
			f.commitEntry()
		}
		return f.GetMetric(f.Leader, "referee_proposed_segments_total") - startCount
	}
	idleCount := countProposals()
	f.SaturateProcessors()
	busyCount := countProposals()
	f.SaturatedReplica = f.Leader
	if saturatedCount := countProposals(); idleCount < 40 || busyCount > 21 || saturatedCount > 11 || saturatedCount < 9 {
		t.Errorf("the leader proposed %d segments a second while idle, %d while busy and %d while saturated", idleCount,
			busyCount, saturatedCount)
	}
}

func TestHighSessionRateLengthensTheProposalInterval(t *testing.T) {
	f := startFixture(t)
	f.MinSessionRate = 1000
	startCount := f.GetMetric(f.Leader, "referee_proposed_segments_total")
	for end := f.Loop.Now() + time.Second; f.Loop.Now() < end; {
		f.commitEntry()
	}
	if count := f.GetMetric(f.Leader, "referee_proposed_segments_total") - startCount; count < 9 || count > 11 {
		t.Errorf("the leader proposed %d segments a second, expected 9 to 11", count)
	}
}
