//go:build linux

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/testbed/audit"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// selectOperators returns the operators with these names.
func selectOperators(c *localcluster.Cluster, names []string) []*cluster.Node {
	return slices.DeleteFunc(c.ListNodes(cluster.RoleOperator), func(node *cluster.Node) bool {
		return !slices.Contains(names, node.Name)
	})
}

func requireNoVerdicts(t *testing.T, ctx context.Context, c *localcluster.Cluster) {
	t.Helper()
	for verdict, err := range c.Administrator.ListVerdicts(ctx, 0) {
		t.Errorf("verdict %+v, error %v; expected no verdicts", verdict, err)
	}
}

// requireValidShares waits until every operator has stored its share of keys.
func requireValidShares(t *testing.T, ctx context.Context, c *localcluster.Cluster, keys ...*client.Key) {
	t.Helper()
	shareAudit := audit.ShareAudit{Keys: keys, Operators: make(map[string]audit.ShareSource), StallTimeout: testTimeout}
	for _, node := range c.ListNodes(cluster.RoleOperator) {
		shareAudit.Operators[node.Name] = control.NewClient(node.DataDirectory)
	}
	if result, err := shareAudit.Run(ctx); err != nil || len(result.Violations) > 0 || result.MinHolderCount != 31 {
		t.Fatalf("share audit %+v, error %v; expected 31 holders", result, err)
	}
}

func TestExportedSharesInterpolateWhileRefereeIsDown(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startClusterWithPool(t, *poolSize)
	groups := []group.Group{group.Ed25519Group, group.Secp256k1Group}
	var keys []*client.Key
	for _, g := range groups {
		key, err := runKeyforge[*client.Key](ctx, "key", "create", g.GetID().String(), "--curve", g.GetID().String(),
			"--profile", c.GetProfilePath())
		requireNoError(t, err)
		keys = append(keys, key)
	}
	requireValidShares(t, ctx, c, keys...)
	requireNoError(t, c.KillNodes(c.ListNodes(cluster.RoleReferee)))
	for index, g := range groups {
		key := keys[index]
		var commitments vss.Commitments
		for _, encoded := range key.Commitments {
			point, err := g.DecodePublicPoint(encoded)
			requireNoError(t, err)
			commitments = append(commitments, point)
		}
		var indices []int
		var shares []group.Scalar
		for _, node := range selectOperators(c, key.Committee) {
			exported, err := runKeyforge[control.Share](ctx, "share", "export", key.PublicKey.String(), "--config", node.Config)
			requireNoError(t, err)
			share, err := g.DecodeScalar(exported.Share)
			if err != nil || key.Committee[exported.Index-1] != node.Name || !commitments.VerifyShare(g, exported.Index, share) {
				t.Fatalf("%s exported an invalid %v, error %v", node.Name, exported, err)
			}
			indices, shares = append(indices, exported.Index), append(shares, share)
		}
		for count, expected := range map[int]bool{21: true, 20: false} {
			publicKey := g.NewPoint().MultiplyBase(vss.Interpolate(g, indices[:count], shares[:count])).AppendPublic(nil)
			if actual := bytes.Equal(publicKey, key.PublicKey); actual != expected {
				t.Errorf("%s: %d shares yield the public key: %v, expected %v", key.Curve, count, actual, expected)
			}
		}
	}
}

func TestConcurrentAndRepeatedCreatesReturnOneKey(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startClusterWithPool(t, *poolSize)
	keys := make([]*client.Key, 9)
	var creates errgroup.Group
	creates.SetLimit(len(keys) - 1) // The last create starts after another has finished.
	for index := range keys {
		creates.Go(func() (err error) {
			keys[index], err = runKeyforge[*client.Key](ctx, "key", "create", "vault", "--profile", c.ListTenantProfiles()[0])
			return err
		})
	}
	requireNoError(t, creates.Wait())
	for _, key := range keys {
		if !reflect.DeepEqual(key, keys[0]) {
			t.Fatalf("one vault has the keys %+v and %+v", keys[0], key)
		}
	}
	if _, err := c.Administrator.GetKey(ctx, "vault"); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("another tenant's read has error %v, expected %v", err, client.ErrNotFound)
	}
}

func TestTenKilledMembersAreToleratedAndElevenAreNot(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	victims := c.ListNodes(cluster.RoleOperator)[:11]
	// Paused members cannot finish the session between its draw and their kill.
	for _, node := range victims[:10] {
		_, err := c.PauseNode(node)
		requireNoError(t, err)
	}
	var first *client.Key
	var create errgroup.Group
	create.Go(func() (err error) {
		first, err = c.Administrator.CreateKey(ctx, "first", client.CreateOptions{})
		return err
	})
	for ctx.Err() == nil {
		if session, _ := c.Administrator.GetVaultSession(ctx, "first"); session.GetSessionId() != "" {
			break
		}
		time.Sleep(5 * time.Millisecond)
	}
	requireNoError(t, errors.Join(c.KillNodes(victims[:10]), create.Wait()))
	if len(first.Qualified) != 21 {
		t.Errorf("qualified dealers %v, expected the 21 that run", first.Qualified)
	}

	requireNoError(t, c.KillNodes(victims[10:]))
	arguments := []string{"key", "create", "second", "--profile", c.GetProfilePath()}
	if _, err := runKeyforge[*client.Key](ctx, append(arguments, "--timeout", "3s")...); err == nil ||
		!strings.Contains(err.Error(), "21") {
		t.Fatalf("error %v with 20 running members, expected one that names the threshold of 21", err)
	}
	// Twenty witnesses certify no further entry, so the absence of a key cannot be proved. Issued keys stay readable.
	waitForOutput(t, ctx, c, "20 of the 31 witnesses are healthy", "key", "get", "second", "--timeout", "2s")
	if status, err := c.Administrator.GetStatus(ctx); err != nil || status.GetKeyCount() != 1 {
		t.Fatalf("the ledger has %d keys with error %v, expected 1", status.GetKeyCount(), err)
	}
	if read, err := runKeyforge[*client.Key](ctx, "key", "get", "first", "--profile", c.GetProfilePath()); err != nil ||
		!slices.Equal(read.PublicKey, first.PublicKey) {
		t.Fatalf("the read returned %v with error %v, expected the first key", read, err)
	}

	requireNoError(t, c.RestartNodes(victims))
	second, err := runKeyforge[*client.Key](ctx, arguments...)
	requireNoError(t, err)
	requireValidShares(t, ctx, c, first, second)
	requireNoVerdicts(t, ctx, c)
}

func TestKeyIsIssuedWithTenMembersKilledAfterTheDraw(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	// The whole pool is paused until the kill. Only the status shows the session meanwhile, because it needs no witness.
	var resumptions []func() error
	for _, node := range c.ListNodes(cluster.RoleOperator) {
		resume, err := c.PauseNode(node)
		requireNoError(t, err)
		resumptions = append(resumptions, resume)
	}
	var key *client.Key
	var create errgroup.Group
	create.Go(func() (err error) {
		key, err = c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{})
		return err
	})
	for openCount := uint32(0); openCount == 0; time.Sleep(5 * time.Millisecond) {
		requireNoError(t, ctx.Err())
		status, _ := c.Administrator.GetStatus(ctx)
		openCount = status.GetOpenSessionCount()
	}
	victims := c.ListNodes(cluster.RoleOperator)[:10]
	requireNoError(t, c.KillNodes(victims))
	for _, resume := range resumptions {
		requireNoError(t, resume())
	}
	requireNoError(t, create.Wait())
	var dealers []string
	for _, index := range key.Qualified {
		dealers = append(dealers, key.Committee[index-1])
	}
	if !slices.Equal(selectOperators(c, dealers), c.ListNodes(cluster.RoleOperator)[10:]) {
		t.Fatalf("the qualified dealers are %v, expected the 21 operators that run", dealers)
	}
	abortCount, isReported := c.TakeSample().MetricMaxima["keyforge_referee_sessions_aborted_total"]
	if !isReported || abortCount != 0 {
		t.Fatalf("%v sessions were aborted (reported: %t), expected the key from the first draw", abortCount, isReported)
	}
	requireNoError(t, c.RestartNodes(victims))
	requireValidShares(t, ctx, c, key)
	requireNoVerdicts(t, ctx, c)
}

func TestInvalidShareEjectsItsDealer(t *testing.T) {
	acquireClusterSlot(t)
	// The pool must still fill a committee after the ejection.
	operatorCount := max(*poolSize, 32)
	// No committee includes the cheater with a probability below 1e-4.
	createCount := int(math.Ceil(math.Log(1e-4) / math.Log(1-31/float64(operatorCount))))
	result := runScenario(t, operatorCount,
		fmt.Sprintf(`"phases": [{"duration_s": 1, "burst": %d, "verdict_reads_per_s": 20}],
		"adversaries": [{"behavior": "invalid-share", "operators": 1}]`, createCount))
	requireAllKeysWithoutViolations(t, result)
	if result.EjectedCheaters != 1 || result.Injected["invalid-share"] == 0 {
		t.Fatalf("%d cheaters ejected after %v, expected 1", result.EjectedCheaters, result.Injected)
	}
}

func TestKeysSurviveKillsOfLeaderAndOfEveryProcess(t *testing.T) {
	acquireClusterSlot(t)
	result := runScenario(t, *poolSize,
		`"phases": [{"duration_s": 5, "concurrency": 2, "retry_fraction": 0.3, "reads_per_s": 20, "verdict_reads_per_s": 5}],
		"faults": [{"at_s": 1, "action": "kill", "target": "referee-leader", "duration_s": 1, "disk": "old"},
			{"at_s": 3.5, "action": "kill", "target": "all", "duration_s": 0}]`)
	requireAllKeysWithoutViolations(t, result)
	if result.Injected["kill"] != 2 {
		t.Fatalf("faults %+v, expected 2 kills", result.Faults)
	}
}
