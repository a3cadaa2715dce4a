package cpuload

// OtherProcessMeter measures the processor time that this process cannot use. It is not safe for concurrent use.
type OtherProcessMeter struct{ previous reading }

// MeasureLoad returns the percentage of this process's processors that other processes and guests have used since the
// previous call. It returns Unknown from the first call, and without procfs.
func (m *OtherProcessMeter) MeasureLoad() int {
	before := m.previous
	m.previous = reading{}
	m.previous.readProcessorTimes()
	return computeOtherProcessPercent(&before, &m.previous)
}

func computeOtherProcessPercent(before, after *reading) int {
	total := after.totalSeconds - before.totalSeconds
	if before.totalSeconds == 0 || total <= 0 {
		return Unknown
	}
	usable := after.idleSeconds - before.idleSeconds + after.processSeconds - before.processSeconds
	return max(int(100*(total-usable)/total), 0)
}
