//go:build linux

package main

import "testing"

func TestPublicKeyInABulkFileMustBeTheKeyOfItsVault(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(`export KEYFORGE_PROFILE=cluster/client.toml
		printf 'vault_id,public_key
a-1,
Total,12
' > vaults.csv
		keyforge key create --file vaults.csv --dry-run 2> note
		grep "a dry run cannot check" note
		if keyforge key create --file vaults.csv 2> error; then exit 1; fi
		grep 'line 3: .*vault "Total" has no key.*no key was created' error
		test -z "$(keyforge key list --json)"
		keyforge key create Total --curve secp256k1
		if keyforge key create --file vaults.csv 2> error; then exit 1; fi
		grep 'line 3: .*is not the key of vault "Total".*no key was created' error
		keyforge key list --chain bitcoin-taproot --csv > vaults.csv
		test "$(wc -l < vaults.csv)" = 2
		echo a-1,ed25519,,, >> vaults.csv
		keyforge key create --file vaults.csv
		keyforge key get a-1
		printf 'vault_id,owner
a-2,Acme
' > vaults.csv
		if keyforge key create --file vaults.csv 2> error; then exit 1; fi
		grep 'line 1: unknown columns' error
		keyforge key create --file vaults.csv --ignore-columns owner
		keyforge key get a-2`)
}
