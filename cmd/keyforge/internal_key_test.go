//go:build linux

package main

import "testing"

func TestSignatureUnderTheInternalKeyHasANote(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(`export KEYFORGE_PROFILE=cluster/client.toml
		keyforge spending-key create spending.pem
		keyforge spending-key enroll spending.pem
		keyforge key create bitcoin --curve secp256k1
		keyforge key create solana
		keyforge sign bitcoin --message 00 --spending-key spending.pem 2> note
		grep "under the internal key" note
		keyforge sign bitcoin --message 00 --spending-key spending.pem --taproot 2> note
		keyforge sign solana --message 00 --spending-key spending.pem 2>> note
		test ! -s note`)
}
