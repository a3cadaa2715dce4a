package operator

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestMetricsThatNeedTheRefereeAreAbsentUntilItAnswers(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(newStatusCollector(func() *control.Status { return &control.Status{Membership: "unknown"} }))
	for _, family := range protocoltest.Require(registry.Gather()) {
		switch family.GetName() {
		case "keyforge_operator_epoch", "keyforge_operator_missing_epochs", "keyforge_operator_shares":
			t.Errorf("%s is exported, expected no sample", family.GetName())
		}
	}
}
