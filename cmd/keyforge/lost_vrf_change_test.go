//go:build linux

package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestKnownIssueLostVRFChangeBlocksReconciliation(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	// The profile ends with a change that the ledger never had, as after a disaster that lost it.
	output := s.runScript(shellFunctions + `keyforge admin replace-vrf-key --output lost.json
		keyforge admin replace-vrf-key
		keyforge key create vault
		: > clients/admin.checkpoint.authority
		keyforge admin append-change lost.json clients/admin.checkpoint.authority
		keyforge key reconcile --accept-loss 2>&1 || true`)
	knownissue.Bug{Name: "lost-vrf-change-blocks-reconcile"}.ExpectFailure(t, func() error {
		if strings.Contains(output, "the offset proof is invalid") {
			return errors.New("key reconcile --accept-loss verifies the keys under the lost VRF key")
		}
		return nil
	})
}
