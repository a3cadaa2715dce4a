package chains

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slottest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cli"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// testTimeout only ends a test that hangs.
const testTimeout = 10 * time.Minute

// keyforgePath is that of this test binary under the name keyforge.
var keyforgePath string

func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == "keyforge" {
		command.RunMain(cli.Run)
	}
	directory := require(os.MkdirTemp("", "keyforge-chains-"))
	defer os.RemoveAll(directory)
	keyforgePath = filepath.Join(directory, "keyforge")
	if err := errors.Join(os.WriteFile(keyforgePath, require(os.ReadFile(require(os.Executable()))), 0o700),
		os.Setenv("XDG_STATE_HOME", directory)); err != nil {
		panic(err)
	}
	m.Run()
}

func require[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testCluster is a cluster of real processes. Its tenant has not enrolled.
type testCluster struct {
	*localcluster.Cluster
	ctx    context.Context
	client *client.Client
}

// startCluster starts 31 operators, and stops them when t ends.
func startCluster(t *testing.T) *testCluster {
	slot := slottest.Acquire(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	s := scenario.NewDefault()
	s.Cluster.Operators = 31
	started, err := localcluster.Start(ctx, s,
		localcluster.Options{Programs: localcluster.Programs{Keyforge: keyforgePath}, FirstPort: slot.FirstPort})
	requireNoError(t, err)
	t.Cleanup(func() {
		for _, crash := range started.ListCrashes() {
			t.Error(crash)
		}
		requireNoError(t, started.Stop())
	})
	return &testCluster{started, ctx, started.Administrator}
}

// enrollTenant returns the new spending key.
func (c *testCluster) enrollTenant(t *testing.T) crypto.Signer {
	_, spendingKey, spendingErr := ed25519.GenerateKey(nil)
	recoveryKey, _, recoveryErr := ed25519.GenerateKey(nil)
	requireNoError(t, errors.Join(spendingErr, recoveryErr))
	_, err := c.client.EnrollCredentials(c.ctx,
		client.Enrollment{SpendingKey: client.NewPrivateKey(spendingKey), RecoveryKey: recoveryKey})
	requireNoError(t, err)
	return spendingKey
}
