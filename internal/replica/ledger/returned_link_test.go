package ledger_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRecordTimeDistinguishesAReturnedLink(t *testing.T) {
	for _, now := range []time.Time{ledgertest.Now, ledgertest.Now.Add(time.Millisecond)} {
		link := new(record.ExtendChain)
		for isReturned, command := range map[bool]*state.Command{false: state.NewCommand(now, link),
			true: state.NewReturnedLinkCommand(now, link)} {
			requireEqual(t, "IsReturnedLinkTime", state.IsReturnedLinkTime(command.Time), isReturned)
			if offset := command.Time - record.NewTimestamp(now); offset > 1 {
				t.Errorf("the record time is %s, expected at most 1 ms after %s", command.Time, now)
			}
		}
	}
}
