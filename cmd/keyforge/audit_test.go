package main

import (
	"regexp"
	"strings"
	"testing"
)

// auditScript prints one line for each expectation that fails.
const auditScript = `
export KEYFORGE_PROFILE=$PWD/cluster/client.toml
get_field() { sed -n "s/.*\"$1\":\"\{0,1\}\([^\",}]*\).*/\1/p"; }
expect_equal() { [ "$2" = "$3" ] || echo "$1: got '$2', expected '$3'"; }
expect_failure() { text=$1; shift; ! output=$("$@" 2>&1) && echo "$output" | grep -q "$text" || echo "$*: $output"; }
sign_message() { keyforge sign vault-1 --spending-key spending.pem --taproot --json "$@"; }

id=0123456789abcdef0123456789abcdef
first=$(sign_message --message 01 --request-id $id)
for _ in 1 2 3; do expect_equal repeat "$(sign_message --message 01 --request-id $id)" "$first"; done
keyforge referee transfer-leader >/dev/null
rm cluster/clients/*.checkpoint.state
index=$(echo "$first" | get_field ledger_index)
expect_equal 'repeat on another leader' "$(sign_message --message 01 --request-id $id | get_field ledger_index)" $index
expect_failure 'another message' sign_message --message 02 --request-id $id
expect_failure 'has 1 bytes' sign_message --message 02 --request-id 01
keyforge key create vault-2 >/dev/null
keyforge sign vault-2 --message 03 --spending-key spending.pem >/dev/null
keyforge spending-key authorize-export vault-1 --recovery-key spending.pem.recovery >/dev/null
keyforge spending-key create next.pem >/dev/null
keyforge spending-key enroll next.pem --recovery-key spending.pem.recovery >/dev/null

list_kinds() { keyforge signature list --json "$@" | get_field kind | xargs; }
expect_equal tenant "$(list_kinds)" 'sign sign sign sign export'
expect_equal vault "$(list_kinds vault-1 --enrollments --since 1h)" 'enrollment sign sign sign export replacement'
expect_equal since "$(list_kinds --since 2999-01-01)" ''
salt=$(echo "$first" | get_field salt)
expect_equal match "$(keyforge signature list --json --message 01 --salt $salt | get_field request_id)" $id
expect_failure 'no record matches' keyforge signature list --message 02 --salt $salt
expect_failure 'under tenant admin' keyforge signature list vault-3

output_key=$(echo "$first" | get_field public_key)
for role in auditor tenant; do
  keyforge credentials create $role >/dev/null
  keyforge admin add-$role $role $role.crt >/dev/null
  sed -e "s|^certificate.*|certificate = '../$role.crt'|" -e "s|^private_key.*|private_key = '../$role.key'|" \
    cluster/client.toml >cluster/$role.toml
done
expect_equal auditor "$(list_kinds --public-key $output_key --enrollments --profile cluster/auditor.toml)" \
  'enrollment sign sign sign export replacement'
expect_equal 'auditor of a tenant' "$(list_kinds --tenant admin --profile cluster/auditor.toml)" "$(list_kinds)"
expect_failure 'pass a public key or a tenant' list_as auditor
expect_failure 'no tenant has the name' list_as auditor --tenant unknown
expect_failure 'has no vault' list_as tenant --public-key $output_key
expect_failure 'needs an administrator' list_as tenant --tenant admin
expect_equal 'another tenant' "$(list_kinds --profile cluster/tenant.toml)" ''

keyforge ledger export >ledger.jsonl
check_ledger() { keyforge-verify ledger ledger.jsonl --genesis cluster/genesis.json "$@"; }
expect_equal counts "$(check_ledger | grep -c 'Authorizations: 4 to sign, 1 to export\|authorized\|enrolled\|named')" 4
expect_equal signatures "$(check_ledger --signatures | grep -c 'authorized a signature')" 4
public_key=$(keyforge key get vault-1 --json | get_field public_key)
expect_equal 'signatures of a key' "$(check_ledger --public-key $public_key | grep -c 'authorized a signature')" 3
expect_failure 'must be untweaked' check_ledger --public-key $output_key
`

func TestAuditQuestion(t *testing.T) {
	const page = "docs/signing.md"
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31")()
	example := s.findExample(page, "spending-key create") + s.findExample(page, "signature list vault-1")
	output := s.runScript("export KEYFORGE_PROFILE=cluster/client.toml\n" + example)
	if count := len(regexp.MustCompile(`Z  sign +request [0-9a-f]{32}`).FindAllString(output, -1)); count < 2 {
		t.Errorf("the manual's example lists %d signatures, expected at least 2:\n%s", count, output)
	}
	const listFunction = `list_as() { role=$1; shift; keyforge signature list --profile cluster/$role.toml "$@"; }`
	if failures := s.runScript(listFunction + auditScript); strings.TrimSpace(failures) != "" {
		t.Error(failures)
	}
}
