//go:build linux

package main

// shellFunctions enters the cluster's directory, and defines the functions that scripts share.
const shellFunctions = `cd cluster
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
	`
