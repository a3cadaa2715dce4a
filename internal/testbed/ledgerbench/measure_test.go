package ledgerbench

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestEachMeasurementRetiresAnOperatorWhileVaultsClose(t *testing.T) {
	const keyCount, reshareCount = 300, 100
	options := Options{Directory: t.TempDir(), Threshold: 21}
	if err := Generate(t.Context(), options, keyCount, reshareCount); err != nil {
		t.Fatal(err)
	}
	if Generate(t.Context(), options, keyCount, 0) == nil {
		t.Error("Generate has accepted a directory with a ledger")
	}
	first := protocoltest.Require(Measure(t.Context(), options))
	second := protocoltest.Require(Measure(t.Context(), options))
	if first.KeyCount != keyCount || first.ReshareCount != reshareCount || first.RepairedCount == 0 ||
		first.ClosedCount == 0 || second.ReshareCount != reshareCount+first.RepairedCount || second.RepairedCount == 0 {
		t.Errorf("the results are %+v and %+v, expected %d keys, and repairs and closings in each", first, second, keyCount)
	}
}
