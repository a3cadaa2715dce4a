//go:build !linux

package operator

import "time"

func unmapStartupPages() {}

type constantTimerSlack struct{}

func newTimerSlack() timerSlack { return constantTimerSlack{} }

func (constantTimerSlack) setAllThreads(time.Duration) {}
func (constantTimerSlack) restoreCurrentThread()       {}
