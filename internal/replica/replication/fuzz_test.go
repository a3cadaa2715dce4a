package replication

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire/wiretest"
)

func FuzzDecodeStoredRecords(f *testing.F) {
	wiretest.FuzzDecoders(f, new(logMetadata), new(segment), new(entry), new(stateMarker), new(storedWithdrawal))
}
