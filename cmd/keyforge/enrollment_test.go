//go:build linux

package main

import "testing"

// shellFunctions enters the cluster's directory, and defines the functions that scripts share.
const shellFunctions = `cd cluster
	export KEYFORGE_PROFILE=client.toml
	create_profile() {
		keyforge credentials create $1
		printf 'certificate = "%s.crt"\nprivate_key = "%s.key"\n' $1 $1 > $1.toml
		grep -v -e ^certificate -e ^private_key -e ^checkpoint_file client.toml >> $1.toml
	}
	# A restarted "dev" changes its ports if another cluster has taken them, and rewrites only its own profiles.
	update_endpoints() { sed -i "s/^endpoints.*/$(grep ^endpoints client.toml)/" "$@"; }
	expect_failure() {
		expected=$1; shift
		if keyforge "$@" > output 2>&1 || ! grep -q -e "$expected" output; then
			echo "keyforge $* did not fail with '$expected':" >&2; cat output >&2; exit 1
		fi
	}
	require_event_count() { test "$(keyforge signature list --enrollments --profile $1 | grep -c " $2 ")" = $3; }
	`

// enrollmentPrelude adds tenant custody with first.toml.
const enrollmentPrelude = shellFunctions + `for name in first second; do create_profile $name; done
	for name in spending next recovery; do keyforge spending-key create $name.pem; done
	keyforge admin add-tenant custody first.crt
	`

func TestRepeatedReplacementAddsNoRecordAndNeedsNoValidCertificate(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(enrollmentPrelude + `for key in spending spending next next; do
			keyforge spending-key enroll $key.pem --recovery-key recovery.pem --profile first.toml
		done
		require_event_count first.toml replacement 1
		keyforge admin revoke-tenant custody
		expect_failure revoked key create vault --profile first.toml
		keyforge spending-key enroll next.pem --recovery-key recovery.pem.pub --profile first.toml
		keyforge admin add-tenant custody second.crt
		require_event_count second.toml replacement 1
		keyforge key create vault --profile second.toml
		keyforge sign vault --message 00 --spending-key next.pem --profile second.toml`)
}

func TestReplacementNeedsNoWritableChainFile(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(enrollmentPrelude + `export KEYFORGE_PROFILE=first.toml
		keyforge spending-key enroll spending.pem --recovery-key recovery.pem
		keyforge key create vault
		ln -sf missing/lock "$XDG_STATE_HOME"/keyforge/*.lock
		for run in replacement repeat; do
			keyforge spending-key enroll next.pem --recovery-key recovery.pem 2> warning
			grep "not saved" warning
		done
		keyforge sign vault --message 00 --spending-key next.pem`)
}

func TestEnrollmentRefusesAStateThatTheOwnerOfTheKeyCannotFind(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(enrollmentPrelude + `export KEYFORGE_PROFILE=first.toml
		# Only root can change the owner of the key.
		if test "$(id -u)" = 0; then
			chown 65534 first.key
			expect_failure "set checkpoint_file" spending-key enroll spending.pem --recovery-key recovery.pem
			require_event_count first.toml enrollment 0
		fi
		sed -i '1i checkpoint_file = "first.checkpoint"' first.toml
		keyforge spending-key enroll spending.pem --recovery-key recovery.pem
		grep recovery_key first.checkpoint.state`)
}

func TestReplacementWorksOnALedgerThatHasLostTheCheckpoint(t *testing.T) {
	const startCommand = "keyforge dev --dir cluster --operators 31 --coordinators 1"
	s := newShell(t)
	stop := s.startServers(startCommand)
	s.runScript(enrollmentPrelude + "keyforge spending-key enroll spending.pem --recovery-key recovery.pem")
	stop()
	s.runScript("cp -a cluster snapshot")
	stop = s.startServers(startCommand)
	s.runScript(shellFunctions + "keyforge key create lost")
	stop()
	s.runScript("cp cluster/clients/admin.checkpoint.state snapshot/clients; rm -r cluster; mv snapshot cluster")
	defer s.startServers(startCommand)()
	s.runScript(shellFunctions + `expect_failure "does not extend" spending-key status
		keyforge spending-key enroll next.pem --recovery-key recovery.pem
		expect_failure "does not extend" key create lost
		rm clients/admin.checkpoint.state
		require_event_count client.toml replacement 1`)
}
