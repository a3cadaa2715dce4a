package referee_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const checksPerTenant = 32

// addTenantsWithKeys returns the one vault of each new tenant.
func addTenantsWithKeys(c *refereetest.Cluster, tenantCount int) (owners []log.Owner) {
	for number := range tenantCount {
		owner := log.Owner{Tenant: fmt.Sprint("checking-", number), VaultID: "vault"}
		key, isIssued := protocoltest.NewKey(owner.Tenant).GetPublicKey(), false
		c.RequireSuccess(c.SubmitAction(&record.AddTenant{Party: protocol.Party{Name: owner.Tenant, Key: key}}))
		c.Leader.CreateKey(key, owner, protocol.KeyType{Curve: group.Ed25519}, scheduler.PriorityLive, func(err error) {
			c.RequireSuccess(err)
			isIssued = true
		})
		c.WaitUntil("the key is issued", 5*time.Second, func() bool { return isIssued })
		owners = append(owners, owner)
	}
	c.Loop.Advance(5 * time.Second)
	return owners
}

// limitProofRate makes each operator take proofTime per challenge, while its other messages wait behind those.
func limitProofRate(c *refereetest.Cluster, proofTime time.Duration) {
	idleTimes := make(map[signature.PublicKey]time.Duration)
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.PossessionChallenge](m) {
			idleTimes[m.To] = max(idleTimes[m.To], c.Loop.Now()) + proofTime
		}
		m.Delay += max(idleTimes[m.To]-c.Loop.Now(), 0)
	}
}

// checkCounts counts the results of key checks.
type checkCounts struct{ proved, unusable, overloaded int }

func (counts *checkCounts) addResult(c *refereetest.Cluster, result machine.CheckResult, err error) {
	refused, isRefusal := errors.AsType[*refusal.Error](err)
	switch {
	case isRefusal && refused.Reason == refusal.Overloaded:
		counts.overloaded++
	case err != nil:
		c.Fatal(err)
	case result.Proved.Count() < int(c.Genesis.Threshold):
		counts.unusable++
	default:
		counts.proved++
	}
}

func TestKeyChecksOfManyTenantsStopNoCreate(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	owners := addTenantsWithKeys(c, 20)
	limitProofRate(c, 10*time.Millisecond)
	counts, isRepeated := make([]checkCounts, len(owners)), true
	var repeatCheck func(tenant int)
	repeatCheck = func(tenant int) {
		c.Leader.CheckKey(owners[tenant], nil, func(result machine.CheckResult, err error) {
			if counts[tenant].addResult(c, result, err); isRepeated {
				repeatCheck(tenant)
			}
		})
	}
	for index := range len(owners) * checksPerTenant {
		repeatCheck(index / checksPerTenant)
	}
	for number := range 3 {
		c.Loop.Advance(3 * time.Second)
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, fmt.Sprint(number)), 2*time.Second))
	}
	isRepeated = false
	for tenant, count := range counts {
		if count.proved < checksPerTenant || count.unusable > 0 {
			t.Errorf("the results of tenant %d are %+v, expected %d proved keys and no unusable one", tenant, count,
				checksPerTenant)
		}
	}
	c.RequireEqual("the relayed challenges", len(refereetest.ListSent[*message.RelayedChallenge](c)), 0)
}

func TestKeyCheckBehindABacklogReportsNoUnusableKey(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	owner := addTenantsWithKeys(c, 1)[0]
	limitProofRate(c, 400*time.Millisecond)
	var counts checkCounts
	for range checksPerTenant {
		c.Leader.CheckKey(owner, nil, func(result machine.CheckResult, err error) { counts.addResult(c, result, err) })
	}
	c.Loop.Advance(20 * time.Second)
	if counts.proved == 0 || counts.unusable > 0 || counts.proved+counts.overloaded != checksPerTenant {
		t.Errorf("the results are %+v, expected %d proved keys or refusals", counts, checksPerTenant)
	}
}

func TestCanceledKeyChecksChallengeNobodyAndFreeTheirQuota(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	owner := addTenantsWithKeys(c, 1)[0]
	var counts checkCounts
	countResult := func(result machine.CheckResult, err error) { counts.addResult(c, result, err) }
	for range checksPerTenant - 1 {
		c.Leader.CheckKey(owner, nil, countResult)
	}
	for range 100 {
		c.Leader.CheckKey(owner, nil, countResult)()
	}
	c.Loop.Advance(time.Second)
	if counts != (checkCounts{proved: checksPerTenant - 1}) {
		t.Errorf("the results are %+v, expected only %d proved keys", counts, checksPerTenant-1)
	}
}
