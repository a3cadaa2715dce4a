//go:build linux

package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestChangeOfAdministratorsVoidsUnsubmittedProposals(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1 --protocol-version 4")()
	s.writeJoinRequest("joiner")
	s.runScript(enrollmentPrelude + `keyforge admin revoke-tenant custody --output revocation.json
		keyforge admin admit joiner.json --output admission.json
		keyforge admin add-auditor auditor second.crt --output submitted.json
		keyforge admin submit submitted.json
		keyforge credentials create dana
		keyforge admin change-administrators --add dana=dana.crt
		for command in submit approve; do for file in revocation.json admission.json; do
			expect_failure "administrators have changed" admin $command $file
		done; done
		keyforge admin submit submitted.json
		keyforge key create vault --profile first.toml
		keyforge admin admit joiner.json --output renewed.json
		keyforge admin submit renewed.json | grep "ledger index"
		keyforge admin change-administrators --remove dana
		keyforge admin submit renewed.json | grep "already in effect"`)
}

func TestRevokedKeyGetsNoOtherRole(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	s.runScript(enrollmentPrelude + `keyforge admin revoke-tenant custody
		keyforge admin add-auditor auditor second.crt
		keyforge admin revoke-auditor auditor
		for name in first second; do expect_failure "is revoked" admin change-administrators --add $name=$name.crt; done
		keyforge admin revoke-tenant admin
		keyforge credentials create former
		keyforge admin change-administrators --add former=former.crt
		keyforge admin change-administrators --remove former
		for role in auditor archivist tenant; do
			expect_failure "removed administrator" admin add-$role former former.crt
		done`)
}

// writeJoinRequest writes cluster/NAME.json.
func (s *shell) writeJoinRequest(name string) {
	content := protocoltest.Require(json.Marshal(protocol.NewJoinRequest(name, name, protocoltest.NewKey(name))))
	s.requireNoError(os.WriteFile(filepath.Join(s.directory, "cluster", name+".json"), content, 0o600))
}
