package ledger_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

func TestPrivateRowCheckerRefusesForgedBackups(t *testing.T) {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.VersionJointCheck
	f := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	issueDisputed := func(vaultID string) uint64 {
		session := f.OpenSession(vaultID, group.Ed25519)
		keyRecord, recovery := session.IssueDisputed(0b0111, 0b1000)
		return f.CommitIssue(session, keyRecord, recovery).Index
	}
	f.CommitBody(&record.ReleaseRecovery{IssueIndices: []uint64{issueDisputed("released")}})
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	issueDisputed("reshared")
	f.IssueKey("reshared", group.Ed25519)
	recoveryKey := string(binary.BigEndian.AppendUint64([]byte("ly"), issueDisputed("vault")))
	hash, ownerKey := f.GetVault("vault").Hash, "lc"+ledgertest.Tenant+"\x00vault"
	vaultKey := "le" + string(hash[:])
	var salts []byte
	protocoltest.Require(0, f.GetView().ScanVaultSalts(func(pairs []byte) error {
		salts = append(salts, pairs...)
		return nil
	}))
	type rowMap = map[string][]byte
	renameVault := func(rows rowMap) {
		rows[vaultKey] = bytes.Replace(rows[vaultKey], []byte("vault"), []byte("other"), 1)
	}
	for expected, forgeRows := range map[string]func(rowMap){
		"<nil>":            func(rowMap) {},
		"is missing":       func(rows rowMap) { delete(rows, recoveryKey) },
		"another digest":   func(rows rowMap) { rows[recoveryKey][len(rows[recoveryKey])/2]++ },
		"two owners":       func(rows rowMap) { rows[ownerKey+"2"] = hash[:] },
		"different owners": renameVault,
		"ledger size":      func(rows rowMap) { delete(rows, "lH") },
		"has no owner": func(rows rowMap) {
			delete(rows, ownerKey)
			delete(rows, vaultKey)
		},
		"no entry proves": func(rows rowMap) {
			renameVault(rows)
			delete(rows, ownerKey)
			rows[strings.Replace(ownerKey, "vault", "other", 1)] = hash[:]
		},
	} {
		rows, checker := make(rowMap), ledger.NewPrivateRowChecker(f.Genesis)
		err := f.Store.Scan([]byte("l"), []byte("m"), func(key, value []byte) (bool, error) {
			rows[string(key)] = bytes.Clone(value)
			return true, nil
		})
		forgeRows(rows)
		for _, key := range slices.Sorted(maps.Keys(rows)) {
			err = cmp.Or(err, checker.AddRow([]byte(key), rows[key]))
		}
		if err = cmp.Or(err, checker.CheckRows(salts)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
		if checker.AddRow([]byte("lA"), nil) == nil {
			t.Error("a row out of key order was accepted")
		}
	}
}

func TestVaultSaltsSpanPages(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	for index := range 513 {
		f.CommitCommand(f.NewOpenCommand(fmt.Sprint("vault-", index), group.Ed25519))
	}
	var pairCounts []int
	if err := f.GetView().ScanVaultSalts(func(pairs []byte) error {
		pairCounts = append(pairCounts, len(pairs)/64)
		return nil
	}); err != nil || !slices.Equal(pairCounts, []int{512, 1}) {
		t.Errorf("the pages have %v pairs and the error is %v, expected 512 and 1", pairCounts, err)
	}
}
