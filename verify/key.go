package verify

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// KeyReport describes a verified key. Points and IDs are hexadecimal.
type KeyReport struct {
	VaultID string `json:"vault_id"`
	// Tenant is empty for a vault that was created before protocol version 3.
	Tenant      string           `json:"tenant,omitempty"`
	Curve       string           `json:"curve"`
	Scheme      string           `json:"scheme"`
	PublicKey   string           `json:"public_key"`
	Threshold   int              `json:"threshold"`
	Checkpoint  CheckpointReport `json:"checkpoint"`
	Generations []Generation     `json:"generations"`
	// PrunedCount is the number of superseded generations that the file omits.
	PrunedCount int `json:"pruned_count,omitempty"`
	// Pin is nil for a key that is not pinned.
	Pin *PinReport `json:"pin,omitempty"`
	// Unchecked names the fields of ExpectedKey that were zero: vault_id, recovery_key and spending_key. A valid key may
	// belong to anybody unless it is empty.
	Unchecked []string `json:"unchecked,omitempty"`
}

// Generation describes one verified sharing of a key.
type Generation struct {
	Number      int    `json:"generation"`
	LedgerIndex uint64 `json:"ledger_index"`
	Time        string `json:"time"`
	SessionID   string `json:"session_id"`
	IsDisputed  bool   `json:"disputed"`
	// Committee names the holders, in index order.
	Committee []string `json:"committee"`
	// Qualified holds the qualified dealers' indices. After generation 0 they refer to the previous committee.
	Qualified []int `json:"qualified"`
}

func (r *KeyReport) String() string {
	lines := []string{fmt.Sprintf("Vault %q has the %s public key %s. Any %d holders determine its private key.",
		r.VaultID, r.Curve, r.PublicKey, r.Threshold)}
	if r.Scheme == protocol.SchemeECDSA.String() {
		lines = append(lines, "The key signs only by ECDSA.")
	}
	if r.Tenant != "" {
		lines = append(lines, fmt.Sprintf("The vault belongs to tenant %q.", r.Tenant))
	}
	for _, generation := range r.Generations {
		dealing, ending := "dealers created the key", "unanimously"
		if generation.Number > 0 {
			dealing = "previous holders reshared the key"
		}
		if generation.IsDisputed {
			ending = "after a dispute"
		}
		lines = append(lines, fmt.Sprintf("Generation %d (ledger index %d, %s): %d %s %s, in session %s. Its holders are %s.",
			generation.Number,
			generation.LedgerIndex, generation.Time, len(generation.Qualified), dealing, ending, generation.SessionID,
			strings.Join(generation.Committee, ", ")))
	}
	lines = append(lines, r.Pin.String(), r.Checkpoint.String())
	if r.PrunedCount > 0 {
		lines = append(lines, fmt.Sprintf("Not checked: %s that the replicas have pruned. `keyforge ledger export "+
			"--archive` restores those for `keyforge-verify ledger`.",
			protocol.FormatCount(r.PrunedCount, "superseded generation", "superseded generations")))
	}
	for _, name := range r.Unchecked {
		lines = append(lines, "Not checked: "+uncheckedDescriptions[name]+".")
	}
	return strings.Join(append(lines, "Not checked: the draws of the committees, ejections, and whether the ledger has "+
		"a later generation, a later spending key or a closing of the vault. `keyforge-verify ledger` checks the "+
		"first two."), "\n")
}

// VerifyKey checks the output of `keyforge key export`: every generation's certificate, its members'
// admissions, its pin, and its inclusion in a signed checkpoint.
// Only VerifyLedger recomputes committees and ejections.
func (c *Checker) VerifyKey(input io.Reader) (*KeyReport, error) {
	chain := keyChain{Checker: c}
	file, err := export.ScanKey(input, chain.appendGeneration)
	if err != nil {
		return nil, err
	}
	report := chain.report
	if report == nil {
		return nil, errors.New("the file has no generations")
	}
	chain.file = file
	if report.Pin, err = chain.verifyPin(); err != nil {
		return nil, err
	}
	if err := chain.checkCertification(report.Checkpoint, chain.highestVersion.RequiresCertification()); err != nil {
		return nil, err
	}
	if err := c.expectedKey.checkReport(report); err != nil {
		return nil, err
	}
	return report, nil
}

// keyChain verifies the generations of a key file in order.
type keyChain struct {
	*Checker
	file       *export.KeyFile
	report     *KeyReport
	checkpoint *validity.Checkpoint
	// previous describes the last verified generation, or is nil.
	previous       *protocol.PreviousGeneration
	highestVersion protocol.Version
	// pin is that of the last verified generation, or zero.
	pin                   protocol.Digest
	firstPinnedGeneration int
}

// verifyHeader starts the report.
func (k *keyChain) verifyHeader(file *export.KeyFile) (err error) {
	if k.Checker, err = k.followChanges(file.Authority); err != nil {
		return err
	}
	k.file, k.report = file, &KeyReport{VaultID: file.VaultID, Tenant: file.Tenant, Curve: file.Curve.String(),
		Scheme: file.Scheme.String(), PublicKey: hex.EncodeToString(file.PublicKey), Threshold: int(k.genesis.Threshold)}
	k.checkpoint, k.report.Checkpoint, err = k.verifyCheckpoint(&file.Checkpoint)
	return err
}

// appendGeneration is an export.GenerationVisitor.
func (k *keyChain) appendGeneration(header *export.KeyFile, source *export.KeyGeneration) error {
	if k.report == nil {
		if err := k.verifyHeader(header); err != nil {
			return err
		}
	}
	if source.PrunedCount > 0 && len(k.report.Generations) == 0 {
		return errors.New("the file omits generation 0, which is never pruned")
	}
	k.report.PrunedCount += int(source.PrunedCount)
	number := len(k.report.Generations) + k.report.PrunedCount
	generation, err := k.verifyGeneration(number, source)
	if err != nil {
		return fmt.Errorf("generation %d: %w", number, err)
	}
	k.report.Generations = append(k.report.Generations, *generation)
	return nil
}

func (k *keyChain) verifyGeneration(number int, source *export.KeyGeneration) (*Generation, error) {
	openEntry, err := verifyEntry[*record.Open](k.checkpoint, &source.Open)
	if err != nil {
		return nil, err
	}
	issueEntry, err := verifyEntry[*record.Issue](k.checkpoint, &source.Issue)
	if err != nil {
		return nil, err
	}
	open, issue := openEntry.GetBody(), issueEntry.GetBody()
	if int64(open.Generation) != int64(number) || open.VaultHash != k.file.ComputeVaultHash() ||
		open.Curve != k.file.Curve {
		return nil, errors.New("the opening record is for another generation, vault ID or curve")
	}
	if open.Scheme != k.file.Scheme {
		return nil, fmt.Errorf("the opening record has scheme %s, expected %s", open.Scheme, k.file.Scheme)
	}
	if issue.SessionID != open.DeriveSessionID() || !bytes.Equal(issue.Key.PublicKey, k.file.PublicKey) {
		return nil, errors.New("the issuing record is for another session or public key")
	}
	session, err := k.decodeSession(source, open)
	if err != nil {
		return nil, err
	}
	if err := k.followPin(number, session.Pin); err != nil {
		return nil, err
	}
	committee, err := k.verifyCommittee(session, source.Credentials)
	if err != nil {
		return nil, err
	}
	_, err = validity.VerifyKey(k.authority, session.Descriptor, &issue.Key)
	verifyDraw := func(a *protocol.Authority) error { return open.VerifyDraw(a) }
	if err := errors.Join(k.authority.VerifyHistorical(verifyDraw), err); err != nil {
		return nil, err
	}
	k.highestVersion = max(k.highestVersion, session.Version)
	k.previous = &protocol.PreviousGeneration{RecordDigest: issue.Key.ComputeDigest(), Commitments: issue.Key.Commitments,
		Members: session.Members}
	return &Generation{Number: number, LedgerIndex: source.Issue.Index, Time: issueEntry.GetTime().String(),
		SessionID:  issue.SessionID.String(),
		IsDisputed: issue.Key.Dispute != nil, Committee: committee, Qualified: issue.Key.GetQualified().ListIndices()}, nil
}

// decodeSession requires that the descriptor follows from the genesis, the opening record and the previous generation.
func (k *keyChain) decodeSession(source *export.KeyGeneration, open *record.Open) (*protocol.Session, error) {
	var claimed protocol.Descriptor
	if err := wire.Decode(source.Descriptor, &claimed); err != nil {
		return nil, err
	}
	if source.PrunedCount > 0 { // The signatures in the certified key record bind the claim.
		k.previous = claimed.Previous
	}
	expected := &protocol.Descriptor{ClusterID: k.genesis.ClusterID, Version: claimed.Version,
		SessionID: open.DeriveSessionID(),
		OpenIndex: source.Open.Index, VaultHash: open.VaultHash, Generation: open.Generation, Curve: open.Curve,
		Threshold: k.genesis.Threshold, Members: claimed.Members, Previous: k.previous, Pin: open.Pin,
		Scheme: open.Scheme, Branch: claimed.Branch, VRFKey: claimed.VRFKey}
	if claimed.Pin != open.Pin || !bytes.Equal(wire.Encode(expected), source.Descriptor) {
		return nil, errors.New("the descriptor does not match the genesis, the opening record or the previous generation")
	}
	return protocol.NewSession(expected)
}

// verifyCommittee returns the members' names.
func (k *keyChain) verifyCommittee(session *protocol.Session, encoded []export.Hex) (names []string, err error) {
	if len(encoded) != len(session.Members) {
		return nil, fmt.Errorf("%d credentials for %d members", len(encoded), len(session.Members))
	}
	credentials := make([]protocol.Credential, len(encoded))
	for index := range credentials {
		if err := wire.Decode(encoded[index], &credentials[index]); err != nil {
			return nil, fmt.Errorf("member %d: %w", index+1, err)
		}
		names = append(names, credentials[index].Admission.Name)
	}
	return names, k.credentials.VerifyCommittee(session, credentials)
}

func verifyEntry[B record.Body](
	checkpoint *validity.Checkpoint, proved *export.ProvedEntry,
) (*validity.Entry[B], error) {
	return validity.VerifyEntry[B](checkpoint, proved.Index, proved.Entry, record.Proof(proved.Proof))
}
