//go:build linux

package main

import "testing"

func init() {
	commandsWithoutRotation["choose-branch"] = ledgerCommand{setup: "keyforge ledger export\ncp stdout $n.ledger",
		command: "keyforge admin choose-branch $n.ledger", effect: "chose the ledger branch", isCumulative: true}
}

func TestBranchChoiceAndIntactRecoveryCommands(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 2")()
	s.runScript(shellFunctions + `create_profile dana
		keyforge ledger export > ledger.jsonl
		sed -E "1s/(\"root\":\")[0-9a-f]+/\1$(printf %064d 0)/" ledger.jsonl > other.jsonl
		expect_failure "does not extend" admin choose-branch other.jsonl
		keyforge admin choose-branch ledger.jsonl

		keyforge admin change-administrators --add dana=dana.crt --quorum 2
		recover="referee recover --intact referee-1,referee-2,referee-3"
		expect_failure "pass --proposal" $recover
		expect_failure "lacks 1 signature:" $recover --proposal recovery.json
		keyforge admin approve recovery.json --profile dana.toml | grep "Next: .*referee recover"
		expect_failure "another change" $recover,referee-4 --proposal recovery.json
		expect_failure "authorizes a recovery" admin submit recovery.json
		keyforge $recover --proposal recovery.json
		keyforge admin change-administrators --remove admin --quorum 1 --output removal.json
		keyforge admin approve removal.json --profile dana.toml
		keyforge admin submit removal.json`)
}
