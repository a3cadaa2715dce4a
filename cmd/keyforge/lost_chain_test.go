//go:build linux

package main

import "testing"

func TestHostWithALostChainEnrollsTheLaterOneAndKeepsBoth(t *testing.T) {
	const startCommand = "keyforge dev --dir cluster --operators 31 --coordinators 1"
	s := newShell(t)
	stop := s.startServers(startCommand)
	s.runScript(enrollmentPrelude + `(echo 'checkpoint_file = "../host.checkpoint"'; cat first.toml) > host.toml`)
	stop()
	s.runScript("cp -a cluster snapshot")
	stop = s.startServers(startCommand)
	s.runScript(shellFunctions + `update_endpoints host.toml
		keyforge spending-key enroll spending.pem --recovery-key recovery.pem --profile host.toml
		keyforge key create lost --json --profile host.toml > ../lost.json`)
	stop()
	s.runScript("rm -r cluster; mv snapshot cluster")
	stop = s.startServers(startCommand)
	s.runScript(shellFunctions + `update_endpoints host.toml first.toml
		keyforge spending-key enroll next.pem --recovery-key recovery.pem --profile first.toml
		keyforge key create later --json --profile first.toml | grep -o '"public_key":"[0-9a-f]*' | head -n 1 |
			cut -d '"' -f 4 > public_key
		export KEYFORGE_PROFILE=host.toml
		expect_failure "if you have enrolled other keys" key reconcile ../lost.json --accept-loss
		keyforge spending-key enroll next.pem --recovery-key recovery.pem.pub
		keyforge key reconcile ../lost.json --accept-loss > differences
		grep ^lost differences`)
	stop()
	s.runScript(shellFunctions + `keyforge spending-key authorize-export later --recovery-key recovery.pem \
		--public-key $(cat public_key) --profile host.toml | sed -n 's/.*--grant //p' > grants`)
	defer s.startServers(startCommand)()
	s.runScript(shellFunctions + `IFS=, read later_grant lost_grant < grants
		arguments="share export $(cat public_key) --config $(ls operators/*/config.toml | head -n 1)"
		keyforge $arguments --grant $lost_grant,$later_grant
		expect_failure "is not that of the credential chain" $arguments --grant $lost_grant`)
}
