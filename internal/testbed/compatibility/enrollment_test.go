//go:build linux

package compatibility

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
)

// startWithLongDelays upgrades version3Cluster, whose tenants have no recovery key, and creates recovery.pem.
func startWithLongDelays(t *testing.T) *fixture {
	f := version3Cluster.openCopy(t)
	f.delay = time.Hour
	f.upgradeCluster()
	f.requireOutput("spending-key", "create", "recovery.pem")
	return f
}

func (f *fixture) requireText(expectedText string, arguments ...string) {
	f.Helper()
	if output := string(f.requireOutput(arguments...)); !strings.Contains(output, expectedText) {
		f.Fatalf("keyforge %v printed %q, expected %q", arguments, output, expectedText)
	}
}

// requireNote requires success, and expectedText on standard error.
func (f *fixture) requireNote(expectedText string, arguments ...string) {
	f.Helper()
	notes, err := f.runProgram("sh",
		append([]string{"-c", `exec "$0" "$@" 2>&1 >/dev/null`, f.clientBuild.getPath("keyforge")}, arguments...)...)
	if err != nil || !strings.Contains(string(notes), expectedText) {
		f.Fatalf("keyforge %v noted %q with error %v, expected %q", arguments, notes, err, expectedText)
	}
}

// Clients are upgraded first. The runbook for a leak also allows a revoked certificate.
func TestCurrentClientReplacesASpendingKeyAtThePreviousRelease(t *testing.T) {
	previous := getPreviousBuild(t)
	f := version6Cluster.openCopy(t)
	f.startReadyNodes(previous, f.listActiveNodes()...)
	for _, name := range []string{"first.pem", "second.pem", "third.pem", "offline.pem"} {
		f.requireOutput("spending-key", "create", name)
	}
	f.requireOutput("credentials", "create", "leaked", "--dir", "clients")
	submitAction := func(arguments ...string) {
		_, err := f.runProgram(previous.getPath("keyforge"), append([]string{"admin"}, arguments...)...)
		f.requireNoError(err)
	}
	submitAction("add-tenant", "leaked", "clients/leaked.crt")
	flags := []string{"--recovery-key", "offline.pem", "--profile", f.writeTenantProfile("leaked")}
	f.requireOutput(append([]string{"spending-key", "enroll", "first.pem"}, flags...)...)
	// Too few attestations fail the command or cause a warning.
	requireAttestation := func(keyFile string) {
		notes, err := f.runProgram("sh", slices.Concat([]string{"-c", `exec "$0" "$@" 2>&1 >/dev/null`,
			currentBuild.getPath("keyforge"), "spending-key", "enroll", keyFile}, flags)...)
		if err != nil || strings.Contains(string(notes), "attest") {
			t.Fatalf("the replacement by %s noted %q with error %v, expected enough attestations", keyFile, notes, err)
		}
	}
	requireAttestation("second.pem")
	submitAction("revoke-tenant", "leaked")
	requireAttestation("third.pem")
}

func TestNewCertificateResumesSigningDuringTheEnrollmentDelay(t *testing.T) {
	f := startWithLongDelays(t)
	countEnrollments := func() int {
		events := decodeLines[client.AuditEvent](f,
			f.requireOutput("signature", "list", "--enrollments", "--json", "--profile", tenantProfileName))
		isOther := func(event client.AuditEvent) bool { return event.Kind != client.EventEnrollment }
		return len(slices.DeleteFunc(events, isOther))
	}
	storedCount := countEnrollments()
	requireNewEnrollments := func(expected int) {
		t.Helper()
		if count := countEnrollments() - storedCount; count != expected {
			t.Fatalf("the audit log has %d new enrollments, expected %d", count, expected)
		}
	}
	listEnrollArguments := func(profile string) []string {
		return []string{"spending-key", "enroll", tenantSpendingKeyName, "--recovery-key", "recovery.pem.pub",
			"--profile", profile}
	}
	f.requireOutput("credentials", "create", "second", "--dir", "clients")
	second := f.writeTenantProfile("second")
	f.requireText("pending", listEnrollArguments(tenantProfileName)...)
	f.requireOutput("admin", "add-tenant", "tenant-1", "clients/second.crt", "--rotate")
	f.requireOutput(listEnrollArguments(tenantProfileName)...)
	requireNewEnrollments(1)

	signArguments := append(listSignArguments(client.Key{VaultID: "rotated"}, tenantSpendingKeyName), "--profile", second)
	f.requireRefusal("new certificate", signArguments...)
	f.requireText("pending", listEnrollArguments(second)...)
	f.requireOutput(signArguments...)
	f.requireOutput(listEnrollArguments(second)...)
	requireNewEnrollments(3)

	f.requireOutput("spending-key", "create", tenantSpendingKeyName+".recovery")
	f.requireRefusal("was not enrolled", "spending-key", "enroll", tenantSpendingKeyName, "--profile", second)
}

func TestCommandsWorkWhileTheFirstRecoveryKeyIsPending(t *testing.T) {
	f := startWithLongDelays(t)
	key := f.runKeyCommand("get", "rotated-ed25519")
	f.requireText("pending", "spending-key", "enroll", spendingKeyName, "--recovery-key", "recovery.pem.pub")
	f.requireOutput("key", "reshare", key.VaultID, "--spending-key", spendingKeyName)
	exportArguments := []string{"spending-key", "authorize-export", key.VaultID, "--recovery-key", "recovery.pem"}
	f.requireRefusal("not the current spending key", exportArguments...)
	f.requireOutput(append(exportArguments, "--spending-key", spendingKeyName)...)
	closeArguments := []string{"key", "close", key.VaultID, "--confirm", key.PublicKey.String(), "--recovery-key"}
	f.requireRefusal("no recovery key yet", append(closeArguments, replacedSpendingKeyName)...)
	f.requireText("closing", append(closeArguments, "recovery.pem")...)
}

func TestTenantWithoutARecoveryKeyApprovesEachNewCertificate(t *testing.T) {
	f := startWithLongDelays(t)
	f.requireOutput("credentials", "create", "second", "--dir", "clients")
	f.requireOutput("credentials", "create", "third", "--dir", "clients")
	first, second, third := tenantProfileName, f.writeTenantProfile("second"), f.writeTenantProfile("third")
	listApprovalArguments := func(certificate, spendingKey, profile string) []string {
		return []string{"spending-key", "approve-certificate", "clients/" + certificate + ".key", "--spending-key",
			spendingKey, "--profile", profile}
	}
	listSigningArguments := func(profile string) []string {
		return append(listSignArguments(client.Key{VaultID: "rotated"}, tenantSpendingKeyName), "--profile", profile)
	}
	listEvents := func() string {
		return string(f.requireOutput("signature", "list", "--enrollments", "--profile", first))
	}

	// An approval needs the spending key, admits no certificate, and is recorded once.
	f.requireRefusal("is not the current", listApprovalArguments("second", "recovery.pem", first)...)
	f.requireText("approved", listApprovalArguments("second", tenantSpendingKeyName, first)...)
	events := listEvents()
	f.requireText("approved", listApprovalArguments("second", tenantSpendingKeyName, first)...)
	if repeated := listEvents(); repeated != events {
		t.Errorf("a repeated approval changed the audit log from\n%s\nto\n%s", events, repeated)
	}
	f.requireRefusal("certificate", listSigningArguments(second)...)
	f.requireOutput(listSigningArguments(first)...)
	f.requireNote("spending-key approve-certificate", "admin", "add-tenant", "tenant-1", "clients/second.crt", "--rotate")
	f.requireOutput(listSigningArguments(second)...)
	f.requireOutput("admin", "revoke-tenant", "tenant-1", "--certificate", "clients/tenant-1.crt")

	// A certificate without an approval suspends signing.
	f.requireOutput("admin", "add-tenant", "tenant-1", "clients/third.crt", "--rotate")
	f.requireRefusal("new certificate", listSigningArguments(second)...)
	key := decodeJSON[client.Key](f, f.requireOutput("key", "get", "rotated", "--json", "--profile", second))
	chain := map[string]string{"ed25519": "solana", "secp256k1": "bitcoin-taproot"}[key.Curve]
	f.requireNote("is suspended", "key", "address", key.VaultID, "--chain", chain, "--profile", second)
	f.requireOutput(listApprovalArguments("third", tenantSpendingKeyName, second)...)
	f.requireOutput(listSigningArguments(third)...)
}
