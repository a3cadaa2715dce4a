//go:build linux

package main

import "testing"

func TestRotationAuditorAndRecoveryCommands(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 2")()
	s.runScript(`cd cluster
		export KEYFORGE_PROFILE=client.toml
		create_profile() {
			keyforge credentials create $1
			printf 'certificate = "%s.crt"\nprivate_key = "%s.key"\n' $1 $1 > $1.toml
			grep -v -e ^certificate -e ^private_key -e ^checkpoint_file client.toml >> $1.toml
		}
		expect_failure() {
			expected=$1; shift
			if keyforge "$@" > output 2>&1 || ! grep -q -e "$expected" output; then
				echo "keyforge $* did not fail with '$expected':" >&2; cat output >&2; exit 1
			fi
		}
		for name in first second third auditor dana; do create_profile $name; done

		keyforge admin add-tenant custody first.crt
		keyforge spending-key create spending.pem
		keyforge spending-key enroll spending.pem --profile first.toml
		keyforge key create vault --profile first.toml
		expect_failure "certificate" spending-key enroll spending.pem --profile second.toml
		expect_failure "certificate" sign vault --message 00 --spending-key spending.pem --profile second.toml
		keyforge sign vault --message 00 --spending-key spending.pem --profile first.toml
		keyforge admin add-tenant custody second.crt --rotate
		keyforge sign vault --message 00 --spending-key spending.pem --profile second.toml
		expect_failure "is not the current" sign vault --message 00 --spending-key second.key --profile second.toml
		keyforge sign vault --message 0x --spending-key spending.pem --profile first.toml
		expect_failure "is empty" sign vault --message "" --spending-key spending.pem --profile first.toml
		expect_failure "^keyforge: key .* is not the current" sign vault --message 00 --spending-key dana.key \
			--profile first.toml
		keyforge key get vault --profile first.toml
		expect_failure "select one" admin revoke-tenant custody
		keyforge admin revoke-tenant custody --certificate first.crt
		keyforge key get vault --profile second.toml
		keyforge sign vault --message 00 --spending-key spending.pem --profile second.toml
		keyforge admin add-tenant custody third.crt --rotate
		keyforge sign vault --message 00 --spending-key spending.pem --profile third.toml
		expect_failure revoked key get vault --profile first.toml

		expect_failure "at most 2160h" admin add-auditor auditor auditor.crt --valid-for 2161h
		keyforge admin add-auditor auditor auditor.crt
		keyforge status --json --profile auditor.toml | grep custody
		expect_failure "belong to tenants" key create vault --profile auditor.toml

		keyforge referee backup 2>&1 > /dev/null | grep "is not recorded"
		keyforge referee backup --no-record > /dev/null
		keyforge referee backup > referee.backup
		keyforge referee verify-backup referee.backup --genesis genesis.json 2> warnings
		test ! -s warnings

		address=$(grep -m 1 ^listen coordinators/coordinator-1/config.toml | grep -o '127[0-9.:]*')
		keyforge admin set-address coordinator-1 127.0.0.1:1 --output earlier.json
		keyforge admin set-address coordinator-1 $address
		expect_failure "proposed later" admin submit earlier.json

		keyforge admin change-administrators --add dana=dana.crt --quorum 2
		keyforge admin change-administrators --remove admin --quorum 1 --output removal.json
		keyforge admin approve removal.json --profile dana.toml
		keyforge admin submit removal.json
		keyforge admin submit removal.json | grep "already in effect"`)
}
