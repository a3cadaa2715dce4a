package cpuload

import "testing"

func TestOtherProcessMeterKeepsOnlyItsLatestReading(t *testing.T) {
	var meter OtherProcessMeter
	meter.MeasureLoad()
	meter.MeasureLoad()
	var later reading
	later.readProcessorTimes()
	// The kernel's count of the time spent waiting for I/O can decrease slightly.
	if kept := meter.previous.totalSeconds; kept <= 0 || kept > 1.5*later.totalSeconds {
		t.Errorf("the meter has counted %v processor seconds since the boot, expected about %v", kept, later.totalSeconds)
	}
}
