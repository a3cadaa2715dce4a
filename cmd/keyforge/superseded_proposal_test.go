//go:build linux

package main

import "testing"

func TestReconcileReportsAKeyThatIsNoLongerPinned(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(`cd cluster
		export KEYFORGE_PROFILE=client.toml
		keyforge key create vault --json > unpinned.json
		keyforge key reconcile unpinned.json
		# This is the tenant's record of a reshare that the ledger has lost.
		sed 's/"pinned":false/"pinned":true/' unpinned.json > pinned.json
		if keyforge key reconcile pinned.json > output; then exit 1; fi
		grep "^unpinned  vault" output`)
}
