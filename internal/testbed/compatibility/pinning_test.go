//go:build linux

package compatibility

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// signingTenant creates keys, and signs with each new one and an old one. It repeats no command.
type signingTenant struct {
	*fixture
	profile, spendingKey string
	keys                 []client.Key
	cycleCount           atomic.Int64
}

func (s *signingTenant) addProfile(arguments ...string) []string {
	return append(arguments, "--profile", s.profile)
}

func (s *signingTenant) runCycle(program string) error {
	count := s.cycleCount.Load()
	created := client.Key{VaultID: fmt.Sprint("upgrade-", count)}
	_, err := s.runProgram(program, s.addProfile("key", "create", created.VaultID, "--curve", curves[count%2])...)
	// The command verifies the signature.
	for _, key := range []client.Key{created, s.keys[int(count)%len(s.keys)]} {
		if err == nil {
			_, err = s.runProgram(program, s.addProfile(listSignArguments(key, s.spendingKey)...)...)
		}
	}
	s.cycleCount.Add(1)
	return err
}

func (s *signingTenant) listKeys() []client.Key {
	return decodeLines[client.Key](s.fixture, s.requireOutput(s.addProfile("key", "list", "--json")...))
}

func TestSigningTenantsPinTheirKeysWithoutAFailedRequest(t *testing.T) {
	released := getReleasedBuild(t)
	t.Setenv("KEYFORGE_ENROLLMENT_DELAY", "1s")
	f := openFixture(t, released, extractArchive)
	f.startReadyNodes(released, f.listActiveNodes()...)
	f.requireEjectedCheaters()
	f.selectProtocolVersion(int(protocol.Version3))
	tenants := []*signingTenant{{fixture: f, profile: f.GetProfilePath(), spendingKey: "first.pem"},
		{fixture: f, profile: tenantProfileName, spendingKey: "second.pem"}}
	for index, tenant := range tenants {
		f.requireOutput("spending-key", "create", tenant.spendingKey, "--algorithm", []string{"ed25519", "p256"}[index])
		f.requireOutput(tenant.addProfile("spending-key", "enroll", tenant.spendingKey)...)
		tenant.keys = tenant.listKeys()
		f.waitForOutput(tenant.addProfile(listSignArguments(tenant.keys[0], tenant.spendingKey)...)...)
	}

	ctx, stopLoad := context.WithCancel(t.Context())
	load, ctx := errgroup.WithContext(ctx)
	t.Cleanup(func() { _ = load.Wait() })
	var isUpgraded atomic.Bool
	for index, tenant := range tenants {
		load.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(cycleInterval) {
				// The first tenant keeps the released client for as long as the changelog allows.
				program := released.getPath("keyforge")
				if index > 0 || isUpgraded.Load() {
					program = currentBuild.getPath("keyforge")
				}
				err = tenant.runCycle(program)
			}
			return err
		})
	}
	waitForCycles := func(step string) {
		for _, tenant := range tenants {
			count := tenant.cycleCount.Load()
			f.waitUntil("each tenant signs after the "+step, func() bool {
				return ctx.Err() != nil || tenant.cycleCount.Load() > count+1
			})
		}
		if ctx.Err() != nil {
			t.Fatalf("a request failed during the %s: %v", step, load.Wait())
		}
	}

	for _, name := range append(f.listNames(cluster.RoleReferee, cluster.RoleCoordinator), f.listActiveOperators()...) {
		f.stopNodes(name)
		f.startReadyNodes(currentBuild, name)
		waitForCycles("upgrade of " + name)
	}
	f.clientBuild = currentBuild
	isUpgraded.Store(true)
	waitForCycles("upgrade of the clients")
	f.selectProtocolVersion(latestVersion)
	waitForCycles("selection of the version")
	if status := string(f.requireOutput("status")); !strings.Contains(status, "of the keys are unpinned") {
		t.Errorf("the status does not count unpinned keys:\n%s", status)
	}
	for _, tenant := range tenants {
		f.requireOutput(tenant.addProfile("spending-key", "enroll", tenant.spendingKey)...)
		f.waitUntil("the chain starts", func() bool {
			return strings.Contains(string(f.requireOutput(tenant.addProfile("spending-key", "status")...)), "\nrecovery ")
		})
	}
	waitForCycles("enrollment")
	f.requireOutput("admin", "rotate-pool")
	for _, tenant := range tenants {
		f.waitUntil("every key is pinned", func() bool {
			return !slices.ContainsFunc(tenant.listKeys(), func(key client.Key) bool { return !key.Pinned })
		})
	}
	waitForCycles("rotation")
	stopLoad()
	f.requireNoError(load.Wait())
	t.Logf("%d creates, and twice as many signatures", tenants[0].cycleCount.Load()+tenants[1].cycleCount.Load())

	for _, tenant := range tenants { // Released replicas recorded the first enrollment and the first signatures.
		events := decodeLines[client.AuditEvent](f,
			f.requireOutput(tenant.addProfile("signature", "list", "--enrollments", "--json")...))
		isEnrollment := func(event client.AuditEvent) bool { return event.Kind != client.EventSign }
		firstKind, signatureCount := events[0].Kind, len(slices.DeleteFunc(slices.Clone(events), isEnrollment))
		if minCount := 2*int(tenant.cycleCount.Load()) + 1; firstKind != client.EventEnrollment || signatureCount < minCount {
			t.Errorf("the listing starts with kind %s and has %d signatures, expected an enrollment and at least %d",
				firstKind, signatureCount, minCount)
		}
	}

	oldKey := tenants[0].keys[0]
	f.requireSignature(oldKey, tenants[0].spendingKey)
	f.writeFile("pinned.json", f.requireOutput("key", "export", oldKey.VaultID))
	if report := string(f.verifyExport("key", "pinned.json")); !strings.Contains(report, `"recovery_key"`) {
		t.Errorf("the checker reports no pin: %s", report)
	}
	f.verifyLedger()
}
