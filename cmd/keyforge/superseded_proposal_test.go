//go:build linux

package main

import "testing"

func TestProposalWithATakenNumberIsNeitherSignedNorSent(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(`cd cluster
		export KEYFORGE_PROFILE=client.toml
		address=$(grep -m 1 ^listen coordinators/coordinator-1/config.toml | grep -o '127[0-9.:]*')
		grep -v ^endpoints client.toml > unreachable.toml
		echo "endpoints = [\"$address\"]" >> unreachable.toml
		keyforge admin replace-vrf-key --output first.json
		keyforge admin replace-vrf-key --output second.json
		keyforge admin submit first.json
		# Without a referee, only the client can refuse.
		for subcommand in approve submit; do
			if keyforge admin $subcommand second.json --profile unreachable.toml --timeout 1s 2> output; then exit 1; fi
			grep "another authority change has number 1" output
		done
		keyforge admin approve first.json
		keyforge admin submit first.json
		keyforge admin replace-vrf-key | grep "authority change 2"

		keyforge operator init --name late --failure-domain late --dir late
		keyforge admin admit late/late.join.json --output admission.json
		keyforge credentials create unknown
		sed -e 's|^certificate.*|certificate = "unknown.crt"|' -e 's|^private_key.*|private_key = "unknown.key"|' \
			client.toml > unknown.toml
		status=0; keyforge admin submit admission.json --profile unknown.toml 2> output || status=$?
		grep "is not that of a tenant or an administrator" output
		test $status = 1`)
}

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
