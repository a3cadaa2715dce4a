package verify_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/export"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
)

func TestKeyFileCannotNameAnotherCurve(t *testing.T) {
	h := getHistory()
	file := protocoltest.Require(export.ReadKey(bytes.NewReader(h.keyFile)))
	file.Curve = group.Secp256k1
	_, err := h.checker.VerifyKey(bytes.NewReader(protocoltest.Require(json.Marshal(file))))
	requireError(t, err, "another generation, vault ID or curve")
}

func TestKeyFileCannotCombineTheRecordsOfTwoSessions(t *testing.T) {
	h := getHistory()
	file := protocoltest.Require(export.ReadKey(bytes.NewReader(h.keyFile)))
	file.Generations[0].Issue = file.Generations[1].Issue
	_, err := h.checker.VerifyKey(bytes.NewReader(protocoltest.Require(json.Marshal(file))))
	requireError(t, err, "the issuing record is for another session")
}
