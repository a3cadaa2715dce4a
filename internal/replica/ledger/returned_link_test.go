package ledger_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRecordTimeDistinguishesAReturnedLink(t *testing.T) {
	for _, now := range []time.Time{ledgertest.Now, ledgertest.Now.Add(time.Millisecond)} {
		link := new(record.ExtendChain)
		for isReturned, command := range map[bool]*ledger.Command{false: ledger.NewCommand(now, link),
			true: ledger.NewReturnedLinkCommand(now, link)} {
			requireEqual(t, "IsReturnedLinkTime", ledger.IsReturnedLinkTime(command.Time), isReturned)
			if offset := command.Time - record.NewTimestamp(now); offset > 1 {
				t.Errorf("the record time is %s, expected at most 1 ms after %s", command.Time, now)
			}
		}
	}
}
