//go:build linux

package main

import "testing"

func TestReconcileReportsTheKeyOfAnotherVault(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(shellFunctions + `keyforge key create first
		keyforge key create "vault id"
		keyforge key list --csv > keys.csv
		keyforge key create --file keys.csv --csv | cmp - keys.csv
		keyforge key reconcile keys.csv
		cut -d , -f 3 keys.csv > unnamed.csv
		keyforge key reconcile unnamed.csv
		sed 's/^first/second/' keys.csv > renamed.csv
		expect_failure "^mismatch  second" key reconcile renamed.csv
		grep "1 of 2 keys differs" output`)
}
