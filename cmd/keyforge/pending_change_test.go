//go:build linux

package main

import "testing"

func TestInterruptedAuthorityChangeIsResubmitted(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(`cd cluster
		export KEYFORGE_PROFILE=client.toml
		# The referee does not listen on the coordinator's address with its API.
		address=$(grep -m 1 ^listen coordinators/coordinator-1/config.toml | grep -o '127[0-9.:]*')
		grep -v ^endpoints client.toml > unreachable.toml
		echo "endpoints = [\"$address\"]" >> unreachable.toml
		if keyforge admin replace-vrf-key --profile unreachable.toml --timeout 1s 2> output; then exit 1; fi
		pending=$(sed -n "s/.*resubmits the signed change in //p" output)
		signed=$(keyforge admin show "$pending" | grep -o "[0-9a-f]\{64\}")
		if keyforge admin change-administrators --quorum 1 2> output; then exit 1; fi
		grep "no replica reports it" output
		keyforge admin replace-vrf-key | grep "ledger index .*$signed"
		test ! -e "$pending"
		keyforge admin replace-vrf-key | grep -v "$signed"`)
}

func TestCommittedPendingChangeDoesNotReplaceANewChange(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(`cd cluster
		export KEYFORGE_PROFILE=client.toml
		address=$(grep -m 1 ^listen coordinators/coordinator-1/config.toml | grep -o '127[0-9.:]*')
		grep -v ^endpoints client.toml > unreachable.toml
		echo "endpoints = [\"$address\"]" >> unreachable.toml
		# This leaves the state after a lost response: the change is committed, and its file remains.
		commit_and_keep_pending_file() {
			if keyforge admin "$@" --profile unreachable.toml --timeout 1s 2> output; then exit 1; fi
			pending=$(sed -n "s/.*resubmits the signed change in //p" output)
			cp "$pending" saved.json
			keyforge admin submit "$pending" > committed
			test ! -e "$pending"
			cp saved.json "$pending"
		}

		commit_and_keep_pending_file replace-vrf-key
		grep "authority change 1" committed
		keyforge admin replace-vrf-key --output new-vrf-key.json | grep "authority change 2"
		keyforge admin replace-vrf-key > output
		grep "ledger index .*authority change 2" output
		test ! -e "$pending"

		keyforge credentials create bob-old
		keyforge credentials create bob-new
		keyforge admin change-administrators --add bob=bob-old.crt
		commit_and_keep_pending_file change-administrators --remove bob
		keyforge admin change-administrators --remove bob > output
		cmp output committed
		test ! -e "$pending"

		cp saved.json "$pending"
		keyforge admin change-administrators --add bob=bob-new.crt --output return.json
		keyforge admin submit return.json
		test -e "$pending"
		sed -e 's|^certificate.*|certificate = "bob-new.crt"|' -e 's|^private_key.*|private_key = "bob-new.key"|' \
			client.toml > bob.toml
		keyforge status --profile bob.toml
		keyforge admin change-administrators --remove bob
		if keyforge status --profile bob.toml 2> output; then exit 1; fi
		grep "is not that of a tenant or an administrator" output
		keyforge status`)
}
