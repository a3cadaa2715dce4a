package ledger_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestCommandOfUnselectedFormatStopsNoReplica(t *testing.T) {
	store := kvtest.NewMemory()
	f := ledgertest.NewFixture(ledgertest.NewCluster(6, 4, 3), store)
	result, err := f.Apply(store.NewBatch(), []byte{record.FormatVersion + 1})
	if err != nil || !errors.Is(result.Rejection, state.ErrInvalid) {
		t.Fatalf("the error is %v and the rejection %v, expected only a rejection", err, result.Rejection)
	}
}
