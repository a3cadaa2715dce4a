package signingservice_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestCreatesOfManyTenantsLeaveSignaturesTheirShare(t *testing.T) {
	const tenantCount, createsPerTenant, signatureCount = 100, 60, 40
	f := startEnrolledCluster(t, refereetest.Options{})
	var tenants []protocol.Party
	for index := range tenantCount {
		tenants = append(tenants, ledgertest.NewParty(fmt.Sprint("creating-", index)))
		f.RequireSuccess(f.SubmitAction(&record.AddTenant{Party: tenants[index]}))
	}
	f.SaturateProcessors()
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.Assignment](m) {
			m.Delay = 900 * time.Millisecond
		}
	}
	for index := range tenantCount * createsPerTenant {
		tenant := tenants[index%tenantCount]
		f.Leader.CreateKey(tenant.Key, log.Owner{Tenant: tenant.Name, VaultID: fmt.Sprint(index)},
			protocol.KeyType{Curve: group.Ed25519}, scheduler.PriorityLive, func(error) {})
	}
	f.Loop.Advance(2 * time.Second)
	startTime, startKeyCount := f.Loop.Now(), f.Leader.GetView().Counters.Keys
	var calls []*refereetest.Call
	for range signatureCount {
		calls = append(calls, f.startSignature(f.newRequest(protocol.PurposeSign)))
	}
	for _, call := range calls {
		f.RequireSuccess(f.WaitForCall(call, time.Minute))
	}
	if duration := f.Loop.Now() - startTime; duration > 2*time.Second {
		t.Errorf("%d signatures took %v, expected at most 2s", signatureCount, duration)
	}
	f.Loop.Advance(2 * time.Second)
	if f.Leader.GetStatus().QueuedRequestCount == 0 || f.Leader.GetView().Counters.Keys == startKeyCount {
		t.Error("the creates have no backlog or no progress, expected both")
	}
}
