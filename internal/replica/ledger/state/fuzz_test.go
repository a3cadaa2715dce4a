package state

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire/wiretest"
)

func FuzzDecodeRows(f *testing.F) {
	wiretest.FuzzDecoders(f, new(headRow), new(summary), new(Verdict), new(Operator), new(Tenant), new(Vault),
		new(Session), new(ClosedSession), new(epochRow), new(WitnessSet))
}
