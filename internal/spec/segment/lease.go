package segment

import "time"

const (
	// LeaseDuration is how long after a replica's request a witness's report shows that no later term has acknowledged
	// anything.
	LeaseDuration = 10 * time.Second
	// LeaseWait is how long after its acceptance of a term a witness stores no segment of that term. The margin is for
	// clocks whose rates differ by up to a tenth.
	LeaseWait = LeaseDuration * 11 / 10
)
