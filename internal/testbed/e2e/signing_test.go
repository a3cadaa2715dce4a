//go:build linux

package e2e

import "testing"

// The audit lists the verdict through the SDK, and verifies its evidence file and the ledger export.
func TestCheatersStopNoSignatureAndAnInvalidPartialEjects(t *testing.T) {
	acquireClusterSlot(t)
	result := runScenario(t, 33, `"phases": [{"duration_s": 4, "burst": 2, "signature_concurrency": 2}],
		"adversaries": [{"behavior": "invalid-partial", "operators": 2}, {"behavior": "delay-signing", "operators": 8},
		{"behavior": "cheat-signing", "coordinators": 1}]`)
	requireAllKeysWithoutViolations(t, result)
	if result.SignatureCount == 0 || result.FailedSignatureCount > 0 || result.EjectedCheaters == 0 {
		t.Fatalf("%d signatures, errors %v and %d ejections after %v, expected only signatures and an ejection",
			result.SignatureCount, result.Errors, result.EjectedCheaters, result.Injected)
	}
}

// With one committee, 21 signers almost never avoid all ten cheaters.
func TestTenCheatersStopNoECDSASignatureAndAreEjected(t *testing.T) {
	acquireClusterSlot(t)
	result := runScenario(t, 31, `"curves": {"ecdsa": 1}, "drain_s": 180,
		"phases": [{"duration_s": 3, "burst": 1, "ecdsa_signature_concurrency": 1}],
		"adversaries": [{"behavior": "invalid-extension", "operators": 3}, {"behavior": "invalid-product", "operators": 3},
		{"behavior": "invalid-partial", "operators": 4}]`)
	requireAllKeysWithoutViolations(t, result)
	if result.ECDSA.SignatureCount == 0 || result.ECDSA.FailedSignatureCount > 0 || result.EjectedCheaters == 0 {
		t.Fatalf("%d signatures, errors %v and %d ejections after %v, expected only signatures and an ejection",
			result.ECDSA.SignatureCount, result.Errors, result.EjectedCheaters, result.Injected)
	}
}
