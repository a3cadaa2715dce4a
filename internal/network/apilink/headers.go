package apilink

import "time"

// The parts of the API that are plain HTTP. docs/api.md specifies them.
const (
	// LeaderHeader is the response header with the leader's index in the genesis, if one is known.
	LeaderHeader = "Keyforge-Leader"
	// ImpairedHeader is set in the responses of a replica that serves worse than a healthy one would.
	ImpairedHeader = "Keyforge-Impaired"
	// SummaryHeader makes ListKeys return only each key's vault ID, ledger index and state. It is no field of the request,
	// which release 0.5.0 would refuse. That release returns whole keys.
	SummaryHeader = "Keyforge-Summary"
	// UnleasedSizeHeader is the certified size of a replica that serves an export or a page without a read lease.
	UnleasedSizeHeader = "Keyforge-Unleased-Size"
	// UnleasedLossHeader accompanies it after a last resort. It is the size and the root of the ledger prefix that ends
	// with the latest one, in decimal and hexadecimal, separated by a space.
	UnleasedLossHeader = "Keyforge-Unleased-Loss"
	// ProbePath responds with status 503 unless the replica can serve a linearizable read.
	ProbePath = "/probe"

	// StreamIDHeader names a resumable response. A request with it resumes that response, or gets status 410.
	StreamIDHeader = "Keyforge-Stream-Id"
	// StreamOffsetHeader is the number of body bytes that the caller has. It makes a streaming response resumable.
	StreamOffsetHeader = "Keyforge-Stream-Offset"
	// StreamReplicaHeader identifies the replica in each response to a request with StreamOffsetHeader.
	StreamReplicaHeader = "Keyforge-Stream-Replica"
	// StreamWindowSize is a link's HTTP/2 flow control window, and so the most that a broken connection loses.
	StreamWindowSize = 4 << 20
	// StreamRetention is how long a replica keeps a resumable response that no request reads.
	StreamRetention = time.Minute
)
