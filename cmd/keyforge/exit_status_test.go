//go:build linux

package main

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// ledgerCommand is a command that changes the ledger. Its strings are lines of testscript, in which $n stands for a
// name that is new in each scenario.
type ledgerCommand struct {
	setup string
	// command is one run of keyforge.
	command string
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
	reportLedger = `keyforge ledger export
		stdin stdout
		keyforge-verify ledger - --genesis genesis.json
		`
	listEvents        = "keyforge signature list --enrollments --tenant $n\n"
	createCertificate = "create-profile $n\n"
	addTenant         = createCertificate + `keyforge admin add-tenant $n $n.crt
		keyforge spending-key create $n.first
		keyforge spending-key create $n.recovery
		`
	asTenant    = " --profile $n.toml\n"
	enrollFirst = "keyforge spending-key enroll $n.first --recovery-key $n.recovery" + asTenant
	createVault = "keyforge key create vault --json" + asTenant
	showVault   = "keyforge key list --json" + asTenant
	// addPinnedVault sets PUBLIC_KEY for closeVault.
	addPinnedVault   = addTenant + enrollFirst + createVault + `capture PUBLIC_KEY '"public_key":"(\w+)' stdout` + "\n"
	closeVault       = "keyforge key close vault --recovery-key $n.recovery --confirm $PUBLIC_KEY" + asTenant
	cancelEnrollment = "keyforge spending-key cancel" + asTenant
	reopenVault      = "keyforge key reopen vault" + asTenant
	createOperator   = "create-join-request $n\n"
	admitOperator    = "keyforge admin admit $n.json\n"
)

var ledgerCommands = map[string]ledgerCommand{
	"create": {setup: addTenant, command: createVault, state: showVault, effect: `"vault_id"`},
	"close":  {setup: addPinnedVault, command: closeVault, state: showVault, effect: `"closing"`, reversal: reopenVault},
	"reopen": {setup: addPinnedVault + closeVault, command: reopenVault, state: showVault, effect: `"open"`,
		reversal: closeVault},
	"sign": {setup: addPinnedVault, state: listEvents, effect: " sign ", command: "keyforge sign vault --message 00 " +
		"--spending-key $n.first --request-id 618e96c93bb94fa79b76093c0d2d67d5" + asTenant},
	"export": {setup: addPinnedVault, state: listEvents, effect: " export ", isCumulative: true,
		command: "keyforge spending-key authorize-export vault --recovery-key $n.recovery" + asTenant},
	"enroll": {setup: addTenant, command: enrollFirst, state: listEvents, effect: "Z +enrollment "},
	"enroll-late": {setup: addTenant + createVault, command: enrollFirst, state: listEvents, effect: "Z +enrollment ",
		reversal: cancelEnrollment},
	"cancel": {setup: addTenant + createVault + enrollFirst, command: cancelEnrollment, state: listEvents,
		effect: "Z +cancellation ", reversal: enrollFirst},
	"replace": {setup: addTenant + enrollFirst + `keyforge spending-key create $n.next
			capture NEXT_KEY 'Created key (\w+)' stdout`,
		command: "keyforge spending-key enroll $n.next --recovery-key $n.recovery" + asTenant, reversal: enrollFirst,
		state: listEvents + "stdin stdout\nexec sed -n /$NEXT_KEY/p", effect: "Z +replacement ", mayRecordTwins: true},
	"add-tenant": {setup: createCertificate, command: "keyforge admin add-tenant $n $n.crt", effect: "added tenant $n",
		reversal: "keyforge admin revoke-tenant $n", isFinal: true},
	"rotate-tenant": {setup: addTenant + "create-profile $n-next", effect: "gave tenant $n",
		command:  "keyforge admin add-tenant $n $n-next.crt --rotate",
		reversal: "keyforge admin revoke-tenant $n --certificate $n-next.crt", isFinal: true},
	"revoke-tenant": {setup: addTenant, command: "keyforge admin revoke-tenant $n", effect: "revoked tenant $n",
		reversal: "create-profile $n-next\nkeyforge admin add-tenant $n $n-next.crt"},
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
	"admit": {setup: createOperator, command: admitOperator, effect: "admitted operator $n",
		reversal: "keyforge admin retire --immediate $n", isFinal: true},
	"retire": {setup: createOperator + admitOperator, command: "keyforge admin retire --immediate $n",
		effect: "retired operator $n"},
}

const (
	addAdministrator = createCertificate + "keyforge admin change-administrators --add $n=$n.crt\n"
	listGenerations  = "keyforge key export vault" + asTenant
	reshareVault     = "keyforge key reshare vault" + asTenant
	moveCoordinator  = "keyforge admin set-address coordinator-2 127.0.0.1:"
	replaceNodeKey   = "keyforge admin replace-node-key coordinator-2 "
)

// commandsWithoutRotation run in a cluster without rotate-pool, which would reshare their keys.
var commandsWithoutRotation = map[string]ledgerCommand{
	"create-file": {setup: addTenant + "exec printf 'vault_id\\nvault\\n'\ncp stdout $n.txt",
		command: "keyforge key create --file $n.txt" + asTenant, state: showVault, effect: `"vault_id"`},
	"reshare": {setup: addTenant + createVault, command: reshareVault, state: listGenerations,
		effect: `"descriptor"`, isCumulative: true, mayMergeTwins: true},
	"redraw": {setup: addPinnedVault, command: "keyforge key reshare vault --spending-key $n.first" + asTenant,
		state: listGenerations, effect: `"descriptor"`, isCumulative: true, mayMergeTwins: true},
	"revoke-certificate": {setup: addTenant, command: "keyforge admin revoke-tenant $n --certificate $n.crt",
		effect: "revoked tenant $n"},
	"remove-administrator": {setup: addAdministrator, command: "keyforge admin change-administrators --remove $n",
		state:  reportLedger + "stdin stdout\nexec sed -n '/administrators.*$n/,$ { /$n/!p }'",
		effect: "set the quorum", reversal: "keyforge credentials create $n-next\n" +
			"keyforge admin change-administrators --add $n=$n-next.crt"},
	"replace-node-key": {setup: "keyforge coordinator new-key $n\nkeyforge coordinator new-key $n-next",
		command: replaceNodeKey + "$n.crt", reversal: replaceNodeKey + "$n-next.crt", isFinal: true,
		effect: "replaced the key of node coordinator-2"},
	"replace-vrf-key": {command: "keyforge admin replace-vrf-key", effect: "replaced the VRF key", isCumulative: true,
		hasNoTwin: true},
	"set-address": {command: moveCoordinator + "1", effect: `moved node coordinator-2 to .?"127.0.0.1:1`,
		isCumulative: true, mayMergeTwins: true, reversal: moveCoordinator + "2"},
	// Without a retirement, only the exemption of a superseded generation is accepted.
	"exempt-keys": {effect: "let operators retire", command: "keyforge admin exempt-keys $INDEX",
		setup: addTenant + createVault + `capture INDEX '"ledger_index":(\d+)' stdout` + "\n" + reshareVault},
	"start-retirement": {setup: createOperator + admitOperator, command: "keyforge admin retire $n",
		effect: "started the retirement of operator $n"},
}

// backupCommands run in a cluster without keys, where a rotated epoch retires at once and its erasure waits for a
// backup. Two runs cannot share an archive.
var backupCommands = map[string]ledgerCommand{
	"backup": {command: "keyforge referee backup --output $n.archive", effect: `\d+`, hasNoTwin: true,
		setup: `keyforge operator rotate --config operators/operator-01/config.toml
			wait-for-output 'until a backup covers' status
			cp $devnull $n.sizes`,
		state: `keyforge status --json
			stdin stdout
			exec sed -En 's/.*"recorded_backup_size": *"?([1-9][0-9]*).*/\1/p'
			stdin stdout
			exec sort -u - $n.sizes
			cp stdout $n.sizes`},
}

func TestExitStatusMatchesTheLedger(t *testing.T) {
	t.Parallel()
	t.Run("rotation", func(t *testing.T) { checkLedgerCommands(t, "--coordinators 1", ledgerCommands) })
	t.Run("no-rotation", func(t *testing.T) { checkLedgerCommands(t, "--coordinators 2", commandsWithoutRotation) })
	t.Run("backup", func(t *testing.T) { checkLedgerCommands(t, "--coordinators 1", backupCommands) })
}

func checkLedgerCommands(t *testing.T, clusterFlags string, commands map[string]ledgerCommand) {
	r := newScriptRunner(t)
	defer r.stopCluster()
	r.runText(t, "start-cluster "+clusterFlags+"\nstart-proxy")
	for name, c := range commands {
		stepsByScenario := map[string]string{"lost": c.buildLostResponse()}
		if !c.hasNoTwin {
			stepsByScenario["twin"] = c.buildConcurrentTwins()
		}
		for scenario, steps := range stepsByScenario {
			name := name + "-" + scenario
			t.Run(name, func(t *testing.T) {
				r.commands["count-effects"] = newEffectCounter(regexp.MustCompile(strings.ReplaceAll(c.effect, "$n", name)))
				script := joinLines(c.setup, c.buildEffectCount(), steps, c.buildRepeatAndReversal())
				r.runText(t, strings.ReplaceAll(script, "$n", name))
			})
		}
	}
}

// newEffectCounter implements "count-effects [MIN MAX]". It counts the matches of effect in stdout, and requires that
// they have increased by MIN to MAX since its previous run.
func newEffectCounter(effect *regexp.Regexp) scriptCommand {
	previousCount := 0
	return newScriptCommand(0, func(ts *testscript.TestScript, limits []string) {
		increase := len(effect.FindAllString(ts.ReadFile("stdout"), -1)) - previousCount
		previousCount += increase
		if len(limits) == 0 {
			return
		}
		minIncrease, minError := strconv.Atoi(limits[0])
		maxIncrease, maxError := strconv.Atoi(limits[1])
		ts.Check(cmp.Or(minError, maxError))
		if increase < minIncrease || increase > maxIncrease {
			ts.Fatalf("the ledger shows %d new effects, expected %d to %d", increase, minIncrease, maxIncrease)
		}
	})
}

func joinLines(lines ...string) string { return strings.Join(lines, "\n") }

// buildEffectCount returns the script that reads the state. limits are the arguments of count-effects.
func (c ledgerCommand) buildEffectCount(limits ...any) string {
	return joinLines(cmp.Or(c.state, reportLedger), "count-effects "+fmt.Sprint(limits...))
}

func (c ledgerCommand) buildLostResponse() string {
	return joinLines("# The response is lost.", "inject-fault drop-response", c.command, "require-fault drop-response",
		c.buildEffectCount(1, 1))
}

func (c ledgerCommand) buildConcurrentTwins() string {
	minCount, maxCount := 1, 1
	if c.isCumulative && !c.mayMergeTwins {
		minCount, maxCount = 2, 2
	} else if c.mayRecordTwins || c.mayMergeTwins {
		maxCount = 2
	}
	return joinLines("# Two runs are concurrent.", "exec "+strings.TrimSpace(c.command)+" &", c.command, "wait",
		c.buildEffectCount(minCount, maxCount))
}

func (c ledgerCommand) buildRepeatAndReversal() string {
	count := 0
	if c.isCumulative {
		count = 1
	}
	script := joinLines("# The command is repeated.", c.command, c.buildEffectCount(count, count))
	if c.reversal == "" {
		return script
	}
	script = joinLines(script, "# The command runs after its reversal.", c.reversal, c.buildEffectCount())
	if c.isFinal {
		return joinLines(script, "! "+c.command, c.buildEffectCount(0, 0))
	}
	return joinLines(script, c.command, c.buildEffectCount(1, 1))
}
