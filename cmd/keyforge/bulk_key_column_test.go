//go:build linux

package main

import "testing"

func TestKeyColumnExemptsOnlyExistingVaultsFromTheChecksOfABulkFile(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(`export KEYFORGE_PROFILE=cluster/client.toml
		printf 'vault_id,public_key\na-1,02ab\nTotal,12\n' > vaults.csv
		keyforge key create --file vaults.csv --dry-run 2>&1 | grep "line 3: .*total"
		if keyforge key create --file vaults.csv 2> error; then exit 1; fi
		grep "line 3: .*total.*no key was created" error
		test -z "$(keyforge key list --json)"
		keyforge key create Total
		keyforge key list --csv > vaults.csv
		keyforge key create --file vaults.csv`)
}
