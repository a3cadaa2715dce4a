package client

import "time"

const (
	minKeyPageSize = 8
	maxKeyPageSize = 250
	// targetPageDuration keeps a listing on a slow link well within a caller's progress timeout.
	targetPageDuration = 1500 * time.Millisecond
	maxPageGrowth      = 4
)

// scalePageSize returns the size of the page that follows one of pageSize keys or events, which took duration.
func scalePageSize(pageSize uint32, duration time.Duration) uint32 {
	factor := min(float64(targetPageDuration)/float64(max(duration, 1)), maxPageGrowth)
	return min(max(uint32(float64(pageSize)*factor), minKeyPageSize), maxKeyPageSize)
}
