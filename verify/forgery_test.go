package verify_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/export/exporttest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestKeyFileCannotNameAnotherCurve(t *testing.T) {
	h := getHistory()
	file := protocoltest.Require(exporttest.ReadKey(bytes.NewReader(h.keyFile)))
	file.Curve = group.Secp256k1
	_, err := h.checker.VerifyKey(bytes.NewReader(protocoltest.Require(json.Marshal(file))))
	requireError(t, err, "another generation, vault ID or curve")
}

func TestKeyFileCannotCombineTheRecordsOfTwoSessions(t *testing.T) {
	h := getHistory()
	file := protocoltest.Require(exporttest.ReadKey(bytes.NewReader(h.keyFile)))
	file.Generations[0].Issue = file.Generations[1].Issue
	_, err := h.checker.VerifyKey(bytes.NewReader(protocoltest.Require(json.Marshal(file))))
	requireError(t, err, "the issuing record is for another session")
}

func TestExportCannotReplaceTheChangesOfTheAuthorityFile(t *testing.T) {
	f, path := newFixture(), filepath.Join(t.TempDir(), "known.authority")
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	initial := f.GetView().GetAuthority()
	known := ledgertest.SignCurrentAction(initial, ledgertest.NewAdministratorChange(initial, "dana"))
	protocoltest.Require(0, os.WriteFile(path, hex.AppendEncode(nil, wire.Encode(known)), 0o600))
	f.CommitAction(ledgertest.NewAdministratorChange(initial, "erin"))
	checker := protocoltest.Require(newChecker(f.Genesis).WithAuthorityFile(path))
	_, err := checker.VerifyLedger(t.Context(), bytes.NewReader(exportLedger(f)), t.TempDir())
	requireError(t, err, "conflict with those of the authority file")
}

func TestUncertifiedLedgerStillNeedsAValidSignature(t *testing.T) {
	f := newFixture()
	checkpoint := f.SignCheckpoint()
	checkpoint.Approvals[0].Signature[40] ^= 1
	var file bytes.Buffer
	protocoltest.Require(0, export.WriteLedger(&file, f.GetView(), checkpoint))
	_, err := newChecker(f.Genesis).WithUncertifiedFiles().VerifyLedger(t.Context(), &file, t.TempDir())
	requireError(t, err, "checkpoint of size")
}
