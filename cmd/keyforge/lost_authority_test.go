//go:build linux

package main

import "testing"

func TestAdministratorThatIsNoTenantDropsALostAuthorityChange(t *testing.T) {
	s := newShell(t)
	const start = "keyforge dev --dir cluster --operators 31 --coordinators 1"
	stop := s.startServers(start)
	s.runScript(shellFunctions + `create_profile bob
		sed -i '1i checkpoint_file = "../bob.checkpoint"' bob.toml
		keyforge admin change-administrators --add bob=bob.crt`)
	stop()
	s.runScript("cp -a cluster backup")
	stop = s.startServers(start)
	s.runScript(shellFunctions + "update_endpoints bob.toml; keyforge admin replace-vrf-key --profile bob.toml")
	stop()
	s.runScript("rm -r cluster; mv backup cluster")
	defer s.startServers(start)()
	s.runScript(shellFunctions + `update_endpoints bob.toml
		expect_failure "expected 2.*key reconcile" admin replace-vrf-key --profile bob.toml
		expect_failure "belong to tenants" key reconcile --profile bob.toml
		keyforge key reconcile --accept-loss --profile bob.toml
		keyforge admin replace-vrf-key --profile bob.toml | grep "authority change 2"

		keyforge admin add-tenant bob bob.crt
		for flag in --certificate --key --output; do expect_failure "is empty" admin revoke-tenant bob $flag ""; done
		keyforge key list --profile bob.toml`)
}
