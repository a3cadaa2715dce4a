package client

import (
	"context"
	"testing"
	"time"
)

func TestSpendingKeyStatusesOfTwoReleasesAgree(t *testing.T) {
	for upgradedIndex := range 2 {
		f := newForgeryFixture(t)
		f.client.replicas.endpointCount = 2
		for index, link := range f.client.replicas.links {
			service := chainService{&f.scriptedService,
				&SpendingKeyStatus{Sequence: 1, ActiveKey: "01", ActivatedAfterDelay: index == upgradedIndex}}
			link.Service, link.hedgedService = service, service
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		status, err := f.client.readSpendingKey(ctx)
		cancel()
		if err != nil || !status.GetActivatedAfterDelay() {
			t.Fatalf("the result is %v and %v, expected activated_after_delay from endpoint %d", status, err, upgradedIndex)
		}
	}
}
