package verify_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/export/exporttest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/verify"
)

func newFixture() *ledgertest.Fixture {
	return ledgertest.NewFixture(ledgertest.NewCluster(10, 4, 3), kvtest.NewMemory())
}

func newChecker(genesis *protocol.Genesis) *verify.Checker {
	return protocoltest.Require(verify.NewChecker(protocoltest.Require(json.Marshal(genesis))))
}

func exportLedger(f *ledgertest.Fixture) []byte {
	var buffer bytes.Buffer
	err := export.WriteLedger(&buffer, f.GetView(), ledgertest.CertifyView(f.GetView(), 3).GetSigned())
	return protocoltest.Require(buffer.Bytes(), err)
}

func exportKey(f *ledgertest.Fixture, vaultID string) []byte {
	var buffer bytes.Buffer
	err := export.WriteKey(&buffer, f.GetView(), f.GetVault(vaultID), ledgertest.DeriveSalt(vaultID),
		ledgertest.CertifyView(f.GetView(), 3).GetSigned())
	return protocoltest.Require(buffer.Bytes(), err)
}

// history holds the exports of a ledger with every kind of record and action.
type history struct {
	*ledgertest.Fixture
	checker                           *verify.Checker
	culprit                           string
	evidenceFile, keyFile, ledgerFile []byte
}

var getHistory = sync.OnceValue(func() *history {
	f := newFixture()
	f.IssueKey("vault-a", group.Ed25519)
	aborted := f.OpenSession("vault-b", group.Secp256k1)
	f.CommitBody(&record.Abort{SessionID: aborted.SessionID, Reason: "too few dealers",
		Headers: []protocol.Header{aborted.Dealings[0].Header}})
	f.CommitBody(&record.LateHeader{SessionID: aborted.SessionID, Header: aborted.Dealings[1].Header})
	f.CommitBody(&record.SetAvailability{Transitions: []record.Transition{{Operator: 0,
		Availability: record.AvailabilityOffline}}})
	disputed := f.OpenSession("vault-b", group.Secp256k1)
	keyRecord, recoveryData := disputed.IssueDisputed(0b0111, 0b1000)
	f.CommitBody(&record.ReleaseRecoveryData{IssueIndices: []uint64{f.CommitIssue(disputed, keyRecord,
		recoveryData).Index}})
	f.IssueKey("vault-a", group.Ed25519)
	reshare := f.OpenSession("vault-a", group.Ed25519)
	keyRecord, recoveryData = reshare.IssueDisputed(0b1110, 0b0001)
	f.CommitIssue(reshare, keyRecord, recoveryData)
	verdict := f.CommitBody(ledgertest.NewEquivocation(aborted, 2)).Verdict

	const joinerID = 10
	f.CommitBody(&record.Admit{Admission: ledgertest.NewAdmission(f.Genesis, "joiner", "rack-9")})
	keyring := protocol.NewKeyring(f.Genesis.ClusterID, protocoltest.NewKey("joiner"), 1, protocol.EpochSecret{1})
	f.CommitBody(&record.RegisterEpoch{Operator: joinerID, Keys: keyring.GetEpochKeys()})
	for _, action := range []record.Action{
		&record.AddTenant{Party: protocol.Party{Name: "acme", Key: protocoltest.NewKey("acme").GetPublicKey()}},
		&record.RevokeTenant{Name: "acme"},
		&record.SetAddress{Node: "coordinator-1", Address: "coordinator.example:7000"},
		&record.SetProtocolVersion{Version: protocol.VersionFullCheck},
		&record.Retire{Operator: "joiner"},
	} {
		f.CommitBody(f.SignAction(action))
	}
	f.CommitBody(&record.CompleteRetirement{Operator: joinerID, ScanSize: f.GetView().Size})
	f.CommitBody(&record.RetireEpoch{EpochID: record.EpochID{Operator: joinerID, Epoch: 1}})
	f.OpenSession("vault-c", group.Ed25519)

	var evidence bytes.Buffer
	err := export.WriteEvidence(&evidence, f.GetView(), verdict.LedgerIndex)
	return &history{Fixture: f, checker: newChecker(f.Genesis),
		culprit:      f.Genesis.Operators[aborted.GetDealer(2).Operator].Name,
		evidenceFile: protocoltest.Require(evidence.Bytes(), err), keyFile: exportKey(f, "vault-a"),
		ledgerFile: exportLedger(f)}
})

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func requireText(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Errorf("the report lacks %q:\n%s", part, text)
		}
	}
}

func TestExportsVerifyAndSayWhoDidWhat(t *testing.T) {
	h := getHistory()
	conviction := protocoltest.Require(h.checker.VerifyEvidence(bytes.NewReader(h.evidenceFile)))
	requireText(t, conviction.String(), "Operator "+h.culprit+" ", "equivocation",
		h.culprit+" signed two different dealings")

	key := protocoltest.Require(h.checker.VerifyKey(bytes.NewReader(h.keyFile)))
	requireText(t, key.String(), `Vault "vault-a"`, "4 dealers created the key unanimously", "Generation 2",
		"3 previous holders reshared the key after a dispute")

	scratchDirectory := t.TempDir()
	report := protocoltest.Require(h.checker.VerifyLedger(t.Context(), bytes.NewReader(h.ledgerFile), scratchDirectory))
	requireText(t, report.String(), "signed by referee-1", "Keys: 2. Reshares: 2. Verdicts: 1.",
		"2 unanimous, 2 disputed, 1 aborted, 1 open",
		"administrator-1, administrator-2 admitted operator joiner", "revoked tenant acme", conviction.String())
	if remaining := protocoltest.Require(os.ReadDir(scratchDirectory)); len(remaining) > 0 {
		t.Errorf("the scratch directory still holds %v", remaining)
	}
	if bytes.Contains(h.ledgerFile, []byte("7661756c742d")) {
		t.Error(`the ledger export contains the hex of "vault-"`)
	}
}

func TestExportsOfAbsentThingsAreNotFound(t *testing.T) {
	h, output := getHistory(), new(bytes.Buffer)
	for _, err := range []error{
		export.WriteEvidence(output, h.GetView(), 0),
		export.WriteEvidence(output, h.GetView(), 1),
		export.WriteKey(output, h.GetView(), h.GetVault("vault-c"), protocol.Digest{}, h.SignCheckpoint()),
	} {
		if !errors.Is(err, ledger.ErrNotFound) || output.Len() > 0 {
			t.Errorf("error is %v after %d bytes, expected ErrNotFound and no output", err, output.Len())
		}
	}
}

func TestChangedKeyAndLedgerFilesAreRefused(t *testing.T) {
	h, random := getHistory(), protocoltest.NewRandom("offsets")
	for name, c := range map[string]struct {
		content    []byte
		verifyFile func(content []byte) error
	}{
		"key": {h.keyFile, func(content []byte) error {
			_, err := h.checker.VerifyKey(bytes.NewReader(content))
			return err
		}},
		"ledger": {h.ledgerFile, func(content []byte) error {
			_, err := h.checker.VerifyLedger(t.Context(), bytes.NewReader(content), "")
			return err
		}},
	} {
		start := 0
		for line := range bytes.Lines(c.content) {
			for _, offset := range []int{len(bytes.TrimRight(line, "\",\n")) - 1, int(random.Uint64() % uint64(len(line)))} {
				changed := slices.Clone(c.content)
				changed[start+offset] = '0'
				if line[offset] == '0' {
					changed[start+offset] = '1'
				}
				if c.verifyFile(changed) == nil {
					t.Errorf("the %s file is accepted after changing byte %d", name, start+offset)
				}
			}
			start += len(line)
		}
	}
}

func TestIncompleteOrForeignFilesAreRefused(t *testing.T) {
	h := getHistory()
	lines := slices.Collect(bytes.Lines(h.ledgerFile))
	for expected, content := range map[string][]byte{
		"is truncated":       slices.Concat(lines[:len(lines)-1]...),
		"follows the last":   slices.Concat(h.ledgerFile, lines[1]),
		"is not of the form": slices.Concat(lines[0], lines[2]),
		"line 1":             nil,
		"the limit is":       slices.Concat(lines[0], make([]byte, 1<<20)),
		"check the kind":     []byte(`{"format":"keyforge-key/1"}`),
		// The abort reason.
		"the signed checkpoint": bytes.Replace(h.ledgerFile, []byte("746f6f20666577"), []byte("746f6f20464557"), 1),
	} {
		_, err := h.checker.VerifyLedger(t.Context(), bytes.NewReader(content), "")
		requireError(t, err, expected)
	}

	other := *h.Genesis
	other.AcceptFailureDomainRisk = true
	_, err := newChecker(&other).VerifyLedger(t.Context(), bytes.NewReader(h.ledgerFile), "")
	requireError(t, err, "another genesis")

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = h.checker.VerifyLedger(ctx, bytes.NewReader(h.ledgerFile), "")
	requireError(t, err, context.Canceled.Error())

	file := protocoltest.Require(exporttest.ReadKey(bytes.NewReader(h.keyFile)))
	file.Generations = slices.Delete(file.Generations, 1, 2)
	_, err = h.checker.VerifyKey(bytes.NewReader(protocoltest.Require(json.Marshal(file))))
	requireError(t, err, "generation 1: the opening record is for another generation")
}

// Replicas do not verify these when they apply them, so each ledger has a valid checkpoint.
func TestCheckerDetectsADishonestLeader(t *testing.T) {
	for expected, commitRecords := range map[string]func(f *ledgertest.Fixture){
		"draw proof": func(f *ledgertest.Fixture) {
			command := f.NewOpenCommand("vault", group.Ed25519)
			command.Body.(*record.Open).ProveDraw(f.Genesis.ClusterID, protocoltest.NewKey("chosen"))
			session := f.LoadSession(protocoltest.Require(f.GetView().GetDescriptor(f.CommitCommand(command).Session)), nil)
			f.CommitIssue(session, session.IssueUnanimous(), nil)
		},
		"an endorsement has an invalid signature": func(f *ledgertest.Fixture) {
			session := f.OpenSession("vault", group.Ed25519)
			keyRecord := session.IssueUnanimous()
			keyRecord.Endorsements[0] = keyRecord.Endorsements[1]
			f.CommitIssue(session, keyRecord, nil)
		},
		"offset proof is invalid": func(f *ledgertest.Fixture) {
			session := f.OpenSession("vault", group.Ed25519)
			f.CommitIssue(session, protocoltest.Require(session.NewKeyRecord(session.NewCertificate(), nil,
				protocoltest.NewKey("chosen"))), nil)
		},
		"header of dealer 1": func(f *ledgertest.Fixture) {
			f.CommitBody(&record.Abort{SessionID: f.OpenSession("vault", group.Ed25519).SessionID,
				Headers: []protocol.Header{{Dealer: 1}}})
		},
	} {
		f := newFixture()
		commitRecords(f)
		_, err := newChecker(f.Genesis).VerifyLedger(t.Context(), bytes.NewReader(exportLedger(f)), "")
		requireError(t, err, expected)
		if f.GetVault("vault").IsIssued() {
			_, err = newChecker(f.Genesis).VerifyKey(bytes.NewReader(exportKey(f, "vault")))
			requireError(t, err, expected)
		}
	}
}

func FuzzVerifyEvidence(f *testing.F) {
	h := getHistory()
	f.Add(h.evidenceFile)
	f.Fuzz(func(t *testing.T, input []byte) {
		if conviction, err := h.checker.VerifyEvidence(bytes.NewReader(input)); err == nil &&
			conviction.Operator != h.culprit {
			t.Fatalf("convicted an honest operator: %s", conviction)
		}
	})
}

func FuzzVerifyKey(f *testing.F) {
	h := getHistory()
	expected := protocoltest.Require(h.checker.VerifyKey(bytes.NewReader(h.keyFile)))
	f.Add(h.keyFile)
	f.Fuzz(func(t *testing.T, input []byte) {
		if report, err := h.checker.VerifyKey(bytes.NewReader(input)); err == nil && (report.VaultID != expected.VaultID ||
			report.PublicKey != expected.PublicKey) {
			t.Fatalf("accepted another key: %s", report)
		}
	})
}

func FuzzVerifyLedger(f *testing.F) {
	h := getHistory()
	expected := protocoltest.Require(h.checker.VerifyLedger(f.Context(), bytes.NewReader(h.ledgerFile), "")).String()
	f.Add(h.ledgerFile)
	f.Fuzz(func(t *testing.T, input []byte) {
		if report, err := h.checker.VerifyLedger(t.Context(), bytes.NewReader(input), ""); err == nil &&
			report.String() != expected {
			t.Fatalf("accepted another ledger: %s", report)
		}
	})
}

// A restore runs the checker, so one record that only the checker refuses would invalidate every later backup.
func TestVersion3LeaderCannotMakeTheLedgerUnverifiable(t *testing.T) {
	f := newFixture()
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	session := f.OpenSession("vault", group.Ed25519)
	for _, header := range []protocol.Header{{Dealer: 2}, session.Dealings[1].Header} {
		f.SubmitCommand(state.NewCommand(ledgertest.Now,
			&record.Abort{SessionID: session.SessionID, Headers: []protocol.Header{session.Dealings[0].Header, header}}))
	}
	report, err := newChecker(f.Genesis).VerifyLedger(t.Context(), bytes.NewReader(exportLedger(f)), "")
	if err != nil || report.AbortedSessionCount != 1 {
		t.Fatalf("the report is %v and the error is %v, expected 1 aborted session", report, err)
	}
}
