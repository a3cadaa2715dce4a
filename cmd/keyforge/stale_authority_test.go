//go:build linux

package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
)

func TestChangeOfAdministratorsVoidsUnsubmittedProposals(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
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

func TestAPIRefusesSignaturesFromBeforeAChangeOfAdministrators(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	directory := filepath.Join(s.directory, "cluster")
	settings := protocoltest.Require(client.LoadProfile(filepath.Join(directory, "client.toml")))
	administrator := protocoltest.Require(client.New(settings))
	defer administrator.Close()
	requireResult := func(name, expectedError string) {
		t.Helper()
		var proposal administration.Proposal
		s.requireNoError(json.Unmarshal(protocoltest.Require(os.ReadFile(filepath.Join(directory, name))), &proposal))
		_, err := administrator.SubmitAdminAction(t.Context(), proposal.Changes[0].Encode())
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("the submission of %s returned %v, expected error %q", name, err, expectedError)
		}
	}
	// A program can omit the binding.
	writeUnboundProposal := func(name string) {
		profile := protocoltest.Require(config.LoadProfile(filepath.Join(directory, "client.toml")))
		action := &record.SignedAction{Action: &record.AddAuditor{Party: ledgertest.NewParty(name)},
			Expiry: record.NewTimestamp(time.Now().Add(time.Hour))}
		proposal := administration.NewProposal(protocoltest.Require(config.LoadGenesis(profile.Genesis)),
			[]*administration.Change{administration.NewAction(action)})
		s.requireNoError(proposal.Approve(protocoltest.Require(identity.ReadPrivateKey(profile.PrivateKey))))
		s.requireNoError(os.WriteFile(filepath.Join(directory, name), protocoltest.Require(proposal.Encode()), 0o600))
	}
	writeUnboundProposal("submitted")
	writeUnboundProposal("unbound")
	requireResult("submitted", "")
	s.writeJoinRequest("joiner")
	s.runScript(shellFunctions + `keyforge admin admit joiner.json --output genesis-admission
		create_profile dana
		keyforge admin change-administrators --add dana=dana.crt
		keyforge admin admit joiner.json --output earlier-admission
		keyforge credentials create erin
		keyforge admin change-administrators --add erin=erin.crt
		keyforge admin admit joiner.json --output current-admission --profile dana.toml
		keyforge admin replace-vrf-key`)
	for _, name := range []string{"unbound", "genesis-admission", "earlier-admission"} {
		requireResult(name, "administrators have changed")
	}
	requireResult("submitted", "")
	s.runScript(shellFunctions + `keyforge admin submit current-admission | grep "ledger index"
		keyforge admin change-administrators --remove dana`)
	requireResult("current-admission", "")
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
