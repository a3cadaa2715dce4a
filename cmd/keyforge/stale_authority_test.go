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
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
)

func TestAPIRefusesSignaturesFromBeforeAChangeOfAdministrators(t *testing.T) {
	r := newScriptRunner(t)
	defer r.stopCluster()
	r.runText(t, "start-cluster --coordinators 1")
	directory := filepath.Join(r.directory, "cluster")
	settings := protocoltest.Require(client.LoadProfile(filepath.Join(directory, "client.toml")))
	administrator := protocoltest.Require(client.New(settings))
	defer administrator.Close()
	requireResult := func(name, expectedError string) {
		t.Helper()
		var proposal administration.Proposal
		r.requireNoError(json.Unmarshal(protocoltest.Require(os.ReadFile(filepath.Join(directory, name))), &proposal))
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
		r.requireNoError(proposal.Approve(protocoltest.Require(identity.ReadPrivateKey(profile.PrivateKey))))
		r.requireNoError(os.WriteFile(filepath.Join(directory, name), protocoltest.Require(proposal.Encode()), 0o600))
	}
	writeUnboundProposal("submitted")
	writeUnboundProposal("unbound")
	requireResult("submitted", "")
	r.runText(t, `create-join-request joiner
		keyforge admin admit joiner.json --output genesis-admission
		create-profile dana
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
	r.runText(t, `keyforge admin submit current-admission
		stdout 'ledger index'
		keyforge admin change-administrators --remove dana`)
	requireResult("current-admission", "")
}
