package vectors_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/verify"
)

func TestFilesOfFormat1StayValid(t *testing.T) {
	readFile := func(name string) []byte { return protocoltest.Require(os.ReadFile("v1/" + name)) }
	checker := protocoltest.Require(verify.NewChecker(readFile("genesis.json"))).WithUncertifiedFiles()
	key, err := checker.VerifyKey(bytes.NewReader(readFile("key.json")))
	if err != nil || len(key.Generations) != 3 {
		t.Errorf("key report is %v with error %v, expected 3 generations", key, err)
	}
	ledger, err := checker.VerifyLedger(t.Context(), bytes.NewReader(readFile("ledger.jsonl")), t.TempDir())
	if err != nil || ledger.KeyCount != 2 || ledger.ReshareCount != 2 || len(ledger.Verdicts) != 1 {
		t.Errorf("ledger report is %v with error %v, expected 2 keys, 2 reshares and 1 verdict", ledger, err)
	}
}
