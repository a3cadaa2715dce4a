package vectors_test

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/export/exporttest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/verify"
)

// deterministicSigner signs by RFC 6979, so that the vectors are reproducible.
type deterministicSigner struct{ *ecdsa.PrivateKey }

func (s deterministicSigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.PrivateKey.Sign(nil, digest, options)
}

// pinnedLedger has a tenant whose spending key has been replaced once, and its vault with two generations.
type pinnedLedger struct {
	*ledgertest.Fixture
	last *protocoltest.Session
}

func newPinnedLedger(recoveryKey crypto.Signer) *pinnedLedger {
	cluster := ledgertest.NewCluster(4, 4, 3)
	genesis := cluster.Genesis
	genesis.ProtocolVersion, genesis.Tenants = protocol.Version4, []protocol.Party{ledgertest.NewParty(ledgertest.Tenant)}
	genesis.Approvals = ledgertest.SignAsQuorum(genesis, genesis.ComputeDigest())
	l := &pinnedLedger{Fixture: ledgertest.NewFixture(cluster, kvtest.NewMemory())}
	l.CommitBody(ledgertest.NewEnrollWithRecoveryKey(l.GetView(), ledgertest.Tenant,
		protocoltest.NewKey(ledgertest.Tenant).GetSigner(), protocoltest.NewKey("first").GetSigner(), nil,
		ledgertest.EncodeKey(recoveryKey)))
	chain := protocoltest.Require(l.GetView().GetEnrollment(ledgertest.Tenant)).Chain
	l.CommitBody(&record.ExtendChain{Chain: ledgertest.ExtendChain(genesis.ClusterID, *chain,
		protocoltest.NewKey("second").GetSigner(), recoveryKey)})
	l.IssueKey("vault", group.Ed25519)
	l.last = l.OpenSession("vault", group.Ed25519)
	l.CommitIssue(l.last, l.last.IssueUnanimous(), nil)
	return l
}

func (l *pinnedLedger) exportKey() *export.KeyFile {
	var buffer bytes.Buffer
	protocoltest.Require(l, export.WriteKey(&buffer, l.GetView(), l.GetVault("vault"), ledgertest.DeriveSalt("vault"),
		ledgertest.CertifyView(l.GetView(), record.CertificationQuorum).GetSigned()))
	return protocoltest.Require(exporttest.ReadKey(&buffer))
}

func (l *pinnedLedger) changeOpening(change func(*protocol.PinOpening)) *export.KeyFile {
	file, opening := l.exportKey(), new(protocol.PinOpening)
	protocoltest.Require(file, wire.Decode(file.PinOpening, opening))
	change(opening)
	file.PinOpening = wire.Encode(opening)
	return file
}

// exportRepinnedKey has the replicas certify a log whose reshare pins the chain in opening, or nothing.
func (l *pinnedLedger) exportRepinnedKey(opening *protocol.PinOpening) *export.KeyFile {
	file, descriptor := l.exportKey(), *l.last.Descriptor
	descriptor.Pin, file.PinOpening = protocol.Digest{}, nil
	if opening != nil {
		descriptor.Pin = protocol.ComputePin(protocol.SchemeSchnorr, opening.Salt,
			opening.Chain.Root.ComputeDigest(l.Genesis.ClusterID))
		file.PinOpening = wire.Encode(opening)
	}
	first := protocoltest.Require(l.GetView().GetKey(l.GetVault("vault").Generations[0]))
	session := l.LoadSession(&descriptor, l.LoadSession(first.Descriptor, nil).DeriveShares(first.Record))
	open := protocoltest.Require(l.GetView().GetRecord(descriptor.OpenIndex))
	open.Body.(*record.Open).Pin = descriptor.Pin
	var entries [][]byte
	for index := range descriptor.OpenIndex {
		entries = append(entries, protocoltest.Require(l.GetView().GetEntry(index)))
	}
	issue := ledgertest.NewIssueCommand(session, session.IssueUnanimous(), nil)
	file.Generations[1].Descriptor = wire.Encode(&descriptor)
	l.certifyEntries(file, append(entries, wire.Encode(open), wire.Encode(&issue.Record)))
	return file
}

// certifyEntries replaces the checkpoint of file, and its entries with their proofs.
func (l *pinnedLedger) certifyEntries(file *export.KeyFile, entries [][]byte) {
	var hashes []tlog.Hash
	reader := tlog.HashReaderFunc(func(indices []int64) (found []tlog.Hash, _ error) {
		for _, index := range indices {
			found = append(found, hashes[index])
		}
		return found, nil
	})
	for index, entry := range entries {
		hashes = append(hashes, protocoltest.Require(tlog.StoredHashes(int64(index), entry, reader))...)
	}
	size := int64(len(entries))
	file.Checkpoint.Root = protocol.Digest(protocoltest.Require(tlog.TreeHash(size, reader)))
	file.Checkpoint.Approvals = ledgertest.SignAsReplicas(l.Genesis, file.Checkpoint.ComputeDigest(l.Genesis.ClusterID),
		protocol.RefereeCount)
	for index := range file.Generations {
		for _, proved := range []*export.ProvedEntry{&file.Generations[index].Open, &file.Generations[index].Issue} {
			proved.Entry, proved.Proof = entries[proved.Index], nil
			for _, hash := range protocoltest.Require(tlog.ProveRecord(size, int64(proved.Index), reader)) {
				proved.Proof = append(proved.Proof, hash[:]...)
			}
		}
	}
}

// pinVector is an element of pins/manifest.json. Reason is empty for a file that a checker must accept.
type pinVector struct {
	File   string `json:"file"`
	Reason string `json:"reason,omitempty"`
	key    *export.KeyFile
}

func newPinVectors() (*protocol.Genesis, []pinVector) {
	thief, seed := protocoltest.NewKey("thief").GetSigner(), protocol.ComputeDigest("recovery")
	l := newPinnedLedger(ledgertest.GetRecoveryKey(ledgertest.Tenant))
	p256 := newPinnedLedger(deterministicSigner{protocoltest.Require(ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:]))})
	withoutOpening := l.exportKey()
	withoutOpening.PinOpening = nil
	foreign := &protocol.PinOpening{Chain: protocol.CredentialChain{Root: protocol.ChainRoot{Tenant: ledgertest.Tenant,
		SpendingKey: ledgertest.EncodeKey(thief), RecoveryKey: ledgertest.EncodeKey(thief)}}}
	forgeLink := func(o *protocol.PinOpening) { o.Chain.Latest.SpendingKey = ledgertest.EncodeKey(thief) }
	return l.Genesis, []pinVector{
		{"accepted-ed25519.json", "", l.exportKey()},
		{"accepted-p256.json", "", p256.exportKey()},
		{"rejected-no-opening.json", "exactly if the key is pinned", withoutOpening},
		{"rejected-salt.json", "is not that of the credential chain",
			l.changeOpening(func(o *protocol.PinOpening) { o.Salt[0]++ })},
		{"rejected-other-chain.json", "is not that of the credential chain",
			l.changeOpening(func(o *protocol.PinOpening) { o.Chain = foreign.Chain })},
		{"rejected-other-tenant.json", "belongs to tenant",
			l.changeOpening(func(o *protocol.PinOpening) { o.Chain.Root.Tenant = "other" })},
		{"rejected-ed25519-link.json", "is invalid", l.changeOpening(forgeLink)},
		{"rejected-p256-link.json", "is invalid", p256.changeOpening(forgeLink)},
		{"rejected-dropped-pin.json", "previous generation's pin", l.exportRepinnedKey(nil)},
		{"rejected-changed-pin.json", "previous generation's pin", l.exportRepinnedKey(foreign)},
	}
}

func TestCheckerVerifiesThePublishedPinsAndChains(t *testing.T) {
	genesis, vectors := newPinVectors()
	files := map[string][]byte{"genesis.json": encodeFile(genesis), "manifest.json": encodeFile(vectors)}
	checker := protocoltest.Require(verify.NewChecker(files["genesis.json"]))
	secondKey := wire.Hex(ledgertest.EncodeKey(protocoltest.NewKey("second").GetSigner())).String()
	for _, vector := range vectors {
		files[vector.File] = slices.Concat(protocoltest.Require(json.Marshal(vector.key)), []byte("\n"))
		report, err := checker.VerifyKey(bytes.NewReader(files[vector.File]))
		if (err == nil) != (vector.Reason == "") || err != nil && !strings.Contains(err.Error(), vector.Reason) {
			t.Errorf("%s: error is %v, expected %q", vector.File, err, vector.Reason)
		} else if err == nil && (report.Pin.SpendingKey != secondKey || report.Pin.Generation != 0) {
			t.Errorf("%s: the report says %q, expected spending key %s", vector.File, report.Pin, secondKey)
		}
	}
	for name, expected := range files {
		path := filepath.Join("pins", name)
		if *shouldUpdate {
			protocoltest.Require(path, cmp.Or(os.MkdirAll("pins", 0o750), os.WriteFile(path, expected, 0o600)))
		}
		if !bytes.Equal(protocoltest.Require(os.ReadFile(path)), expected) {
			t.Errorf("%s differs from the generator's output", path)
		}
	}
}
