//go:build linux

package main

import "testing"

func TestReconciliationDropsALostVRFChange(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	// The profile ends with a change that the ledger never had, as after a disaster that lost it.
	s.runScript(shellFunctions + `keyforge admin replace-vrf-key --output lost.json
		keyforge admin replace-vrf-key
		keyforge key create vault
		: > clients/admin.checkpoint.authority
		keyforge admin append-change lost.json clients/admin.checkpoint.authority
		cp clients/admin.checkpoint.authority lost.authority
		keyforge key reconcile --json > keys.json
		grep '"vault"' keys.json
		cmp lost.authority clients/admin.checkpoint.authority
		expect_failure "the offset proof is invalid" key get vault
		keyforge key reconcile keys.json --accept-loss
		keyforge key get vault`)
}
