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
