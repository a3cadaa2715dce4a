package e2e

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
	"github.com/fuller-keyforge/keyforge/internal/tools/proxy"
)

func TestSuspendedTenantNeitherCreatesNorSignsUntilItAcceptsTheLoss(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l := newLifecycle(ctx, t, c)
	certificate, profile := l.createAdministrator("acme")
	l.runClient("admin", "add-tenant", "acme", certificate)
	certificate, _ = l.createAdministrator("revoked")
	l.runClient("admin", "add-tenant", "revoked", certificate)
	l.runClient("admin", "revoke-tenant", "revoked")
	certificate, administratorProfile := l.createAdministrator("bob")
	l.runClient("admin", "change-administrators", "--add", "bob="+certificate)
	spendingKey := filepath.Join(t.TempDir(), "spending.key")
	l.requireExitStatus(command.ExitSuccess, "", "spending-key", "create", spendingKey)
	l.requireExitStatus(command.ExitSuccess, "", "spending-key", "enroll", spendingKey, "--profile", profile)
	l.requireExitStatus(command.ExitSuccess, "", "key", "create", "kept", "--profile", profile)
	sign := []string{"sign", "kept", "--message", "00", "--spending-key", spendingKey, "--profile", profile}
	directory, vaultPath := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "vaults")
	requireNoError(t, os.WriteFile(vaultPath, []byte("new-1\nnew-2\nnew-3\n"), 0o600))
	l.runClient("referee", "backup", "--output", directory)
	l.destroyReplicas()
	l.acceptLoss(directory)
	l.waitUntil(func() error {
		_, err := runProgram(ctx, programs.Keyforge, "status", "--profile", administratorProfile)
		return err
	})

	const suspension = "suspends 3 tenants: acme, admin, tenant-1\n"
	l.requireExitStatus(command.ExitSuccess, suspension, "status", "--profile", administratorProfile)
	requireClientOutput(t, ctx, c, command.ExitFailure, suspension, "status") // This administrator is the tenant admin.
	for _, entry := range protocoltest.Require(c.Administrator.GetStatus(ctx)).GetTenants() {
		if entry.GetCreatesSuspended() == entry.GetRevoked() {
			t.Errorf("the tenant's status is %v, expected either revoked or suspended", entry)
		}
	}
	l.requireExitStatus(command.ExitFailure, "suspends 1 tenant: acme\n", "status", "--profile", profile)
	bulkCreate := []string{"key", "create", "--file", vaultPath, "--profile", profile}
	l.requireExitStatus(command.ExitFailure, "stopped after 0 of 3 vaults, at line 1: the tenant is suspended",
		bulkCreate...)
	tenant := protocoltest.Require(client.Open(profile))
	defer tenant.Close()
	if _, err := tenant.CreateKey(ctx, "vault", client.CreateOptions{}); !errors.Is(err, client.ErrTenantSuspended) ||
		errors.Is(err, client.ErrConflict) {
		t.Fatalf("CreateKey returned %v, expected only ErrTenantSuspended", err)
	}

	l.requireExitStatus(command.ExitFailure, "the tenant is suspended", sign...)
	l.requireDepositAddress(tenant, profile, false)

	acceptance, twinErrors := []string{"key", "reconcile", "--accept-loss", "--profile", profile}, make(chan error, 1)
	l.requireExitStatus(command.ExitFailure, "pass that key in --recovery-key", acceptance...)
	acceptance = append(acceptance, "--recovery-key", spendingKey+".recovery")
	l.requireExitStatus(command.ExitFailure, "no recorded backup", acceptance...)
	l.runClient("referee", "backup", "--output", filepath.Join(t.TempDir(), "archive"))
	requireClientOutput(t, ctx, c, command.ExitFailure, "only recovery key", "admin", "resume-tenant", "acme")
	go func() {
		_, err := runProgram(ctx, programs.Keyforge, acceptance...)
		twinErrors <- err
	}()
	l.requireExitStatus(command.ExitSuccess, "", acceptance...)
	requireNoError(t, <-twinErrors)
	l.requireExitStatus(command.ExitSuccess, "", acceptance...)
	if count := l.countLossAcceptances(); count != 1 {
		t.Fatalf("concurrent twins and a repeat have recorded %d acceptances, expected 1", count)
	}
	l.requireExitStatus(command.ExitSuccess, "new-3", bulkCreate...)
	l.requireExitStatus(command.ExitSuccess, "", sign...)
	l.requireDepositAddress(tenant, profile, true)
	l.requireExitStatus(command.ExitSuccess, "ready", "status", "--profile", profile)
	requireClientOutput(t, ctx, c, command.ExitFailure, "suspends 2 tenants: admin, tenant-1\n", "status")
	requireClientOutput(t, ctx, c, command.ExitFailure, "admin resume-tenant admin", "key", "reconcile", "--accept-loss")
	l.runClient("admin", "resume-tenant", "admin")
	l.runClient("key", "reconcile", "--accept-loss")
	requireClientOutput(t, ctx, c, command.ExitSuccess, "suspends 1 tenant: tenant-1\n", "status")
	if output := protocoltest.Require(tenant.GetStatus(ctx)).String(); strings.Contains(output, "suspends") {
		t.Fatalf("the tenant's status is %s, expected no suspension", output)
	}
}

// requireDepositAddress checks the proxy and the command for the pinned vault "kept".
func (l *lifecycle) requireDepositAddress(tenant *client.Client, profile string, isSpendable bool) {
	l.Helper()
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	listener := protocoltest.Require(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = (&proxy.Proxy{Client: tenant, Timeout: time.Minute}).Serve(ctx, listener) }()
	response, err := http.Post("http://"+listener.Addr().String()+"/GetAddress", "application/json",
		strings.NewReader(`{"vault_id": "kept", "chain": "solana"}`))
	requireNoError(l.T, err)
	defer response.Body.Close()
	if body := protocoltest.Require(io.ReadAll(response.Body)); (response.StatusCode == http.StatusOK) != isSpendable ||
		bytes.Contains(body, []byte("tenant_suspended")) == isSpendable {
		l.Errorf("the proxy returns %s %s, expected an address: %t", response.Status, body, isSpendable)
	}
	output, err := exec.CommandContext(l.ctx, programs.Keyforge, "key", "address", "kept", "--chain", "solana",
		"--profile", profile).CombinedOutput()
	if err != nil || bytes.Contains(output, []byte("has suspended tenant acme")) == isSpendable {
		l.Errorf("`key address` prints %q (%v), expected a warning: %t", output, err, !isSpendable)
	}
}

func (l *lifecycle) countLossAcceptances() (count int) {
	reader := protocoltest.Require(export.NewLedgerReader(bytes.NewReader(l.runClient("ledger", "export"))))
	for range reader.Checkpoint.Size {
		var decoded record.Record
		requireNoError(l.T, wire.Decode(protocoltest.Require(reader.ReadEntry()), &decoded))
		if _, isAcceptance := decoded.Body.(*record.SignedResumption); isAcceptance {
			count++
		}
	}
	return count
}
