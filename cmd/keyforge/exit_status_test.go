//go:build linux

package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// ledgerCommand is a command that changes the ledger. In each field, $n stands for a name that is new in each scenario.
type ledgerCommand struct {
	setup, command string
	// state prints the part of the ledger that command changes. The default is the checker's report.
	state string
	// effect matches once in the state for each record of the command.
	effect string
	// isCumulative is set if each run is a new request, and not a repeat.
	isCumulative bool
	// mayRecordTwins is set if each of two concurrent runs can take effect.
	mayRecordTwins bool
	// mayMergeTwins is set if two concurrent runs of a cumulative command can share one record.
	mayMergeTwins bool
	// hasNoTwin is set if the manual forbids concurrent runs.
	hasNoTwin bool
	// reversal undoes the command. isFinal is set if the command must fail after that.
	reversal string
	isFinal  bool
}

const (
	reportLedger      = "keyforge ledger export | keyforge-verify ledger - --genesis genesis.json"
	listEvents        = "keyforge signature list --enrollments --tenant $n"
	createCertificate = "create_profile $n\n"
	addTenant         = createCertificate + `keyforge admin add-tenant $n $n.crt
		for key in first next recovery; do keyforge spending-key create $n.$key; done
		`
	tenantCommand = "keyforge_as $n "
	enrollFirst   = tenantCommand + "spending-key enroll $n.first --recovery-key $n.recovery\n"
	createVault   = tenantCommand + "key create vault\n"
	showVault     = tenantCommand + "key list --json"
	closeVault    = tenantCommand + `key close vault --recovery-key $n.recovery --confirm \
		$(keyforge_as $n key get vault --json | grep -o '"public_key":"[0-9a-f]*' | head -n 1 | cut -d '"' -f 4)`
	cancelEnrollment = tenantCommand + "spending-key cancel"
	reopenVault      = tenantCommand + "key reopen vault"
	addPinnedVault   = addTenant + enrollFirst + createVault
)

var ledgerCommands = map[string]ledgerCommand{
	"create": {setup: addTenant, command: createVault, state: showVault, effect: `"vault_id"`},
	"close":  {setup: addPinnedVault, command: closeVault, state: showVault, effect: `"closing"`, reversal: reopenVault},
	"reopen": {setup: addPinnedVault + closeVault, command: reopenVault, state: showVault, effect: `"open"`,
		reversal: closeVault},
	"sign": {setup: addPinnedVault, state: listEvents, effect: " sign ", command: tenantCommand +
		"sign vault --message 00 --spending-key $n.first --request-id 618e96c93bb94fa79b76093c0d2d67d5"},
	"export": {setup: addPinnedVault, state: listEvents, effect: " export ", isCumulative: true,
		command: tenantCommand + "spending-key authorize-export vault --recovery-key $n.recovery"},
	"enroll": {setup: addTenant, command: enrollFirst, state: listEvents, effect: "Z +enrollment "},
	"enroll-late": {setup: addTenant + createVault, command: enrollFirst, state: listEvents, effect: "Z +enrollment ",
		reversal: cancelEnrollment},
	"cancel": {setup: addTenant + createVault + enrollFirst, command: cancelEnrollment, state: listEvents,
		effect: "Z +cancellation ", reversal: enrollFirst},
	"replace": {setup: addTenant + enrollFirst, reversal: enrollFirst, effect: "Z +replacement ", mayRecordTwins: true,
		command: tenantCommand + "spending-key enroll $n.next --recovery-key $n.recovery >> $n.status",
		state:   listEvents + ` | grep "$(awk '/^active/ { print $2; exit }' $n.status)"`},
	"add-tenant": {setup: createCertificate, command: "keyforge admin add-tenant $n $n.crt", effect: "added tenant $n",
		reversal: "keyforge admin revoke-tenant $n", isFinal: true},
	"rotate-tenant": {setup: addTenant + "create_profile $n-next", effect: "gave tenant $n",
		command:  "keyforge admin add-tenant $n $n-next.crt --rotate",
		reversal: "keyforge admin revoke-tenant $n --certificate $n-next.crt", isFinal: true},
	"revoke-tenant": {setup: addTenant, command: "keyforge admin revoke-tenant $n", effect: "revoked tenant $n",
		reversal: "create_profile $n-next; keyforge admin add-tenant $n $n-next.crt"},
	"add-auditor": {setup: createCertificate, command: "keyforge admin add-auditor $n $n.crt",
		effect: "added auditor $n", reversal: "keyforge admin revoke-auditor $n", isFinal: true},
	"revoke-auditor": {setup: createCertificate + "keyforge admin add-auditor $n $n.crt",
		command: "keyforge admin revoke-auditor $n", effect: "revoked auditor $n"},
	"add-archivist": {setup: createCertificate, command: "keyforge admin add-archivist $n $n.crt",
		effect: "added archivist $n", reversal: "keyforge admin revoke-archivist $n", isFinal: true},
	"revoke-archivist": {setup: createCertificate + "keyforge admin add-archivist $n $n.crt",
		command: "keyforge admin revoke-archivist $n", effect: "revoked archivist $n"},
	"rotate-pool": {command: "keyforge admin rotate-pool", effect: "started the rotation", isCumulative: true},
	"add-administrator": {setup: createCertificate, effect: "administrators.*$n",
		command: "keyforge admin change-administrators --add $n=$n.crt", isFinal: true,
		reversal: "keyforge admin change-administrators --remove $n"},
	"submit": {setup: createCertificate + "keyforge admin add-auditor $n $n.crt --output $n.proposal",
		command: "keyforge admin submit $n.proposal", effect: "added auditor $n"},
	"admit": {command: "keyforge admin admit $n.json", effect: "admitted operator $n",
		reversal: "keyforge admin retire --immediate $n", isFinal: true},
	"retire": {setup: "keyforge admin admit $n.json", command: "keyforge admin retire --immediate $n",
		effect: "retired operator $n"},
}

const (
	addAdministrator = createCertificate + "keyforge admin change-administrators --add $n=$n.crt\n"
	listGenerations  = tenantCommand + "key export vault"
	moveCoordinator  = "keyforge admin set-address coordinator-2 127.0.0.1:"
	replaceNodeKey   = "keyforge admin replace-node-key coordinator-2 "
)

// commandsWithoutRotation run in a cluster without rotate-pool, which would reshare their keys.
var commandsWithoutRotation = map[string]ledgerCommand{
	"create-file": {setup: addTenant + `printf "vault_id\nvault\n" > $n.txt`,
		command: tenantCommand + "key create --file $n.txt", state: showVault, effect: `"vault_id"`},
	"reshare": {setup: addTenant + createVault, command: tenantCommand + "key reshare vault", state: listGenerations,
		effect: `"descriptor"`, isCumulative: true, mayMergeTwins: true},
	"redraw": {setup: addPinnedVault, command: tenantCommand + "key reshare vault --spending-key $n.first",
		state: listGenerations, effect: `"descriptor"`, isCumulative: true, mayMergeTwins: true},
	"revoke-certificate": {setup: addTenant, command: "keyforge admin revoke-tenant $n --certificate $n.crt",
		effect: "revoked tenant $n"},
	"remove-administrator": {setup: addAdministrator, command: "keyforge admin change-administrators --remove $n",
		state:  reportLedger + ` | sed -n "/administrators.*$n/,\$p" | grep -v $n || true`,
		effect: "set the quorum", reversal: "keyforge credentials create $n-next\n" +
			"keyforge admin change-administrators --add $n=$n-next.crt"},
	"replace-node-key": {setup: "keyforge coordinator new-key $n; keyforge coordinator new-key $n-next",
		command: replaceNodeKey + "$n.crt", reversal: replaceNodeKey + "$n-next.crt", isFinal: true,
		effect: "replaced the key of node coordinator-2"},
	"replace-vrf-key": {command: "keyforge admin replace-vrf-key", effect: "replaced the VRF key", isCumulative: true,
		hasNoTwin: true},
	"set-address": {command: moveCoordinator + "1", effect: `moved node coordinator-2 to .?"127.0.0.1:1`,
		isCumulative: true, mayMergeTwins: true, reversal: moveCoordinator + "2"},
	// Without a retirement, only the exemption of a superseded generation is accepted.
	"exempt-keys": {effect: "let operators retire", command: "keyforge admin exempt-keys $(cat $n.index)",
		setup: addTenant + createVault + `keyforge_as $n key get vault --json | grep -o '"ledger_index":[0-9]*' |
			head -n 1 | cut -d : -f 2 > $n.index
			keyforge_as $n key reshare vault`},
	// An admission makes the ledger wait for a backup. Two runs cannot share an archive.
	"backup": {setup: "keyforge admin admit $n.json", command: "keyforge referee backup --output $n.archive",
		state:  `keyforge status | sed -n 's/.*the latest recorded //p' >> $n.sizes; sort -u $n.sizes`,
		effect: "backup has", hasNoTwin: true},
	"start-retirement": {setup: "keyforge admin admit $n.json", command: "keyforge admin retire $n",
		effect: "started the retirement of operator $n"},
}

func TestExitStatusMatchesTheLedger(t *testing.T) {
	t.Parallel()
	t.Run("rotation", func(t *testing.T) { checkLedgerCommands(t, "--coordinators 1", ledgerCommands) })
	t.Run("no-rotation", func(t *testing.T) { checkLedgerCommands(t, "--coordinators 2", commandsWithoutRotation) })

}

func checkLedgerCommands(t *testing.T, clusterFlags string, commands map[string]ledgerCommand) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 " + clusterFlags)()
	proxy := s.startLossyProxy()
	for name, c := range commands {
		for _, scenario := range []string{"lost", "twin"} {
			if scenario == "twin" && c.hasNoTwin {
				continue
			}
			t.Run(name+"-"+scenario, func(t *testing.T) {
				run := &commandRun{&shell{t, s.directory}, c, name + "-" + scenario}
				run.writeJoinRequest(run.name)
				run.runScript(run.expandScript(c.setup))
				if scenario == "lost" {
					run.checkLostResponse(proxy)
				} else {
					run.checkConcurrentTwins()
				}
				run.checkRepeatAndReversal()
			})
		}
	}
}

type commandRun struct {
	*shell
	ledgerCommand
	name string
}

func (r *commandRun) expandScript(script string) string {
	return fmt.Sprintf(`%s keyforge_as() { profile=$1.toml; shift; keyforge "$@" --profile $profile; }; n=%s; %s`,
		shellFunctions, r.name, script)
}

func (r *commandRun) countEffects() int {
	script := reportLedger
	if r.state != "" {
		script = r.state
	}
	pattern := regexp.MustCompile(strings.ReplaceAll(r.effect, "$n", r.name))
	return len(pattern.FindAllString(r.runScript(r.expandScript(script)), -1))
}

func (r *commandRun) requireEffectCount(step string, expected int) {
	r.Helper()
	if count := r.countEffects(); count != expected {
		r.Fatalf("after %s the ledger shows the effect %d times, expected %d", step, count, expected)
	}
}

func (r *commandRun) checkLostResponse(proxy *lossyProxy) {
	expected := r.countEffects() + 1
	proxy.dropsResponse.Store(true)
	defer proxy.dropsResponse.Store(false)
	r.runScript(r.expandScript(r.command))
	if proxy.dropsResponse.Load() {
		r.Fatal("the proxy dropped no response")
	}
	r.requireEffectCount("a lost response", expected)
}

func (r *commandRun) checkConcurrentTwins() {
	expected := r.countEffects() + 1
	r.runScript(r.expandScript(fmt.Sprintf("(%s) & twin=$!; (%[1]s); wait $twin", r.command)))
	if r.isCumulative && !r.mayMergeTwins || (r.mayRecordTwins || r.mayMergeTwins) && r.countEffects() > expected {
		expected++
	}
	r.requireEffectCount("concurrent twins", expected)
}

func (r *commandRun) checkRepeatAndReversal() {
	expected := r.countEffects()
	r.runScript(r.expandScript(r.command))
	if r.isCumulative {
		expected++
	}
	r.requireEffectCount("a repeat", expected)
	if r.reversal == "" {
		return
	}
	r.runScript(r.expandScript(r.reversal))
	expected = r.countEffects()
	command := r.newCommand(r.expandScript(r.command))
	if err := command.Run(); (err != nil) != r.isFinal {
		r.Fatalf("after the reversal the error is %v, and isFinal is %t\n%s", err, r.isFinal, command.Stderr)
	} else if err == nil {
		expected++
	}
	r.requireEffectCount("the reversal and another run", expected)
}
