package ledger_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// recoveryName is that of ledgertest.GetRecoveryKey(ledgertest.Tenant).
const recoveryName = "recovery-" + ledgertest.Tenant

func newChainFixture(t *testing.T) *spendingFixture {
	f := newSpendingFixture(t, protocol.Version4)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.createVault()
	return f
}

// newUpgradedFixture has a spending key and a vault from protocol version 3.
func newUpgradedFixture(t *testing.T) *spendingFixture {
	f := newSpendingFixture(t, protocol.Version3)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.createVault()
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	return f
}

func (f *spendingFixture) newEnrollWith(identity, credential, predecessor string, recoveryKey []byte) *record.Enroll {
	return ledgertest.NewEnrollWithRecoveryKey(f.GetView(), ledgertest.Tenant, deriveSigner(identity),
		deriveSigner(credential), deriveSigner(predecessor), recoveryKey)
}

func (f *spendingFixture) newLink(credential, signer string) *record.ExtendChain {
	return &record.ExtendChain{Chain: ledgertest.ExtendChain(f.Genesis.ClusterID, *f.getEnrollment().Chain,
		deriveSigner(credential), deriveSigner(signer))}
}

func (f *spendingFixture) newExport(signer string, lifetime time.Duration) *record.SpendingRequest {
	request := f.newRequest(deriveSigner(signer), lifetime)
	request.Authorization.Purpose = protocol.PurposeExport
	request.Authorization = ledgertest.SignAuthorization(f.Genesis.ClusterID, deriveSigner(signer), request.Authorization)
	return request
}

func (f *spendingFixture) endDelay() {
	f.CommitBody(f.newAdvance(0, 1, 1, 1))
	f.CommitBody(f.newAdvance(1, 2, 2, 2))
}

func (f *spendingFixture) requirePinnedKeyCount(expected uint64) {
	f.Helper()
	if count := f.GetView().Counters.PinnedKeys; count != expected {
		f.Fatalf("%d keys are pinned, expected %d", count, expected)
	}
}

func TestFirstEnrollmentNeedsASeparateRecoveryKey(t *testing.T) {
	encode := func(name string) []byte { return ledgertest.EncodeKey(deriveSigner(name)) }
	earlier := newSpendingFixture(t, protocol.Version3)
	earlier.requireRejected(earlier.newEnrollWith("identity", "credential", "", encode("recovery")), "protocol version 4")

	f := newSpendingFixture(t, protocol.Version4)
	for expectedText, recoveryKey := range map[string][]byte{"needs a recovery key": nil, "are both": encode("credential"),
		"TLS certificate": encode("identity"), "public key 01": {1, 31: 0}, "neither": {4, 64: 0}} {
		f.requireRejected(f.newEnrollWith("identity", "credential", "", recoveryKey), expectedText)
	}
	substituted := f.newEnroll("identity", "credential", "")
	substituted.RecoveryKey = encode("leader")
	f.requireRejected(substituted, "is invalid")
}

func TestLeakedCertificateAndSpendingKeyChangeNoChain(t *testing.T) {
	f := newChainFixture(t)
	for _, recoveryKey := range [][]byte{nil, ledgertest.EncodeKey(deriveSigner("thief's recovery"))} {
		for _, predecessor := range []string{"", "credential"} {
			f.requireRejected(f.newEnrollWith("identity", "thief", predecessor, recoveryKey), "alone replaces")
		}
	}
	for _, signer := range []string{"identity", "credential", "thief"} {
		f.requireRejected(f.newLink("thief", signer), "is invalid")
		f.requireRejected(f.newExport(signer, time.Minute), "is not the recovery key")
	}
	foreign := f.newLink("thief", "thief")
	foreign.Chain.Root.RecoveryKey = ledgertest.EncodeKey(deriveSigner("thief"))
	foreign.Chain = ledgertest.ExtendChain(f.Genesis.ClusterID, foreign.Chain, deriveSigner("next"), deriveSigner("thief"))
	f.requireRejected(foreign, "has no credential chain")
}

func TestRecoveryKeyAloneReplacesTheSpendingKey(t *testing.T) {
	f := newChainFixture(t)
	f.requireRejected(f.newLink(recoveryName, recoveryName), "are both")
	f.requireRejected(f.newLink("identity", recoveryName), "TLS certificate")
	first, sibling := f.newLink("second", recoveryName), f.newLink("sibling", recoveryName)
	f.CommitBody(first)
	f.requireRejected(sibling, "sequence is 1")
	f.requireRejected(f.newRequestBy("credential"), "not the current spending key")
	f.requireRejected(f.newRequestBy(recoveryName), "not the current spending key")
	f.replaceIdentity("identity", "next") // A new certificate suspends nothing.
	f.CommitBody(f.newRequestBy("second"))
	f.CommitBody(f.newLink("third", recoveryName))
	f.requireRejected(first, "sequence is 1")
	f.requireRejected(&record.ExtendChain{Chain: protocol.CredentialChain{Root: first.Chain.Root}}, "sequence is 0")

	f.requireRejected(f.newExport(recoveryName, protocol.MaxExportLifetime+time.Millisecond), "more than 1h")
	f.requireRejected(f.newRequest(deriveSigner("third"), protocol.MaxExportLifetime), "more than 10m")
	export := f.newExport(recoveryName, protocol.MaxExportLifetime)
	index := f.CommitBody(export).Index
	repeat := state.NewCommand(ledgertest.Now, export)
	if found := protocoltest.Require(f.GetView().FindRepeatedRequest(repeat)); found != index {
		t.Errorf("the request is at ledger index %d, expected %d", found, index)
	}
	export.Authorization.Expiry--
	if _, err := f.GetView().FindRepeatedRequest(state.NewCommand(ledgertest.Now, export)); err == nil {
		t.Error("another authorization with the same request ID counts as recorded")
	}
}

func TestClosingNeedsTheRecoveryKeyAndARedrawTheSpendingKey(t *testing.T) {
	f := newChainFixture(t)
	closing := ledgertest.NewClosingRequest(f.GetView(), f.publicKey, "identity", false, ledgertest.Now.Add(time.Minute))
	identity := protocoltest.NewKey("identity")
	redraw := &record.RequestRedraw{PublicKey: f.publicKey, TenantKey: identity.GetPublicKey()}
	redraw.Signature = identity.Sign(redraw.ComputeDigest(f.Genesis.ClusterID))
	for _, c := range []struct {
		body                record.Body
		approval            **protocol.SpendingSignature
		digest              protocol.Digest
		signer, other, flag string
	}{
		{redraw, &redraw.Approval, redraw.ComputeDigest(f.Genesis.ClusterID), "credential", recoveryName, "--spending-key"},
		{closing, &closing.Approval, closing.ComputeDigest(f.Genesis.ClusterID), recoveryName, "credential",
			"--recovery-key"},
	} {
		*c.approval = nil
		f.requireRejected(c.body, c.flag)
		*c.approval = ledgertest.SignDigest(deriveSigner(c.other), c.digest)
		f.requireRejected(c.body, c.flag)
		*c.approval = ledgertest.SignDigest(deriveSigner(c.signer), protocol.Digest{})
		f.requireRejected(c.body, "is invalid")
		*c.approval = ledgertest.SignDigest(deriveSigner(c.signer), c.digest)
		f.CommitBody(c.body)
	}
	reopening := ledgertest.NewClosingRequest(f.GetView(), f.publicKey, "identity", true, ledgertest.Now)
	reopening.Approval = closing.Approval
	f.requireRejected(reopening, "expected none")
	reopening.Approval = nil
	f.CommitBody(reopening)

	earlier := newUpgradedFixture(t)
	closing = ledgertest.NewClosingRequest(earlier.GetView(), earlier.publicKey, "identity", false, ledgertest.Now)
	closing.Approval = ledgertest.SignDigest(deriveSigner(recoveryName), closing.ComputeDigest(f.Genesis.ClusterID))
	earlier.requireRejected(closing, "has no recovery key yet")
}

func TestUpgradedTenantSignsThroughoutTheStartOfItsChain(t *testing.T) {
	f := newUpgradedFixture(t)
	f.requireRejected(f.newEnrollWith("identity", "thief", "credential", nil), "needs a recovery key")
	f.CommitBody(f.newEnrollWith("next", "credential", "credential", nil)) // Approves a certificate.
	f.replaceIdentity("identity", "next")
	f.commitDelayed(f.newEnroll("next", "credential", "credential"))
	f.CommitBody(f.newRequestBy("credential"))
	planned := f.newRequestBy("credential")
	f.endDelay()
	if opening := f.CommitBody(planned).Command.Body.(*record.SpendingRequest).Opening; opening == nil {
		t.Fatal("the record of a request lacks the tenant's chain")
	}
	f.requirePinnedKeyCount(0)
	for range 2 {
		f.createVault()
		f.requirePinnedKeyCount(1)
		f.CommitBody(f.newRequestBy("credential"))
	}
	f.IssueKey("new", group.Ed25519)
	f.requirePinnedKeyCount(2)
	if f.GetVault("new").Pin == f.GetVault("vault").Pin {
		t.Error("two keys of one tenant have the same pin")
	}
}

func TestCertificateAloneCannotReplaceASpendingKeyThatIsInUse(t *testing.T) {
	f := newUpgradedFixture(t)
	f.commitDelayed(f.newEnroll("identity", "foreign", ""))
	f.CommitBody(f.newAdvance(0, 1, 1, 1))
	f.CommitBody(f.newRequestBy("credential"))
	f.requireRejected(f.newAdvance(1, 2, 2, 2), "is not pending")

	f.commitDelayed(f.newEnroll("identity", "successor", "")) // The tenant has lost its spending key.
	f.endDelay()
	f.CommitBody(f.newRequestBy("successor"))
}

func TestRevokingACertificateDiscardsItsPendingKeysAndItsRightToCancel(t *testing.T) {
	f := newUpgradedFixture(t)
	f.commitDelayed(f.newEnroll("identity", "thief", "credential"))
	f.CommitBody(f.newAdvance(0, 1, 1, 1))
	f.replaceIdentity("identity", "next")
	f.requireRejected(f.newAdvance(1, 2, 2, 2), "is not pending")

	f.commitDelayed(f.newEnroll("next", "successor", "credential"))
	f.requireRejected(f.newCancellation("identity"), "cannot cancel")
	f.requireRejected(f.newCancellation("credential"), "cannot cancel")
	f.requireRejected(f.newRequestBy("credential"), "has a new certificate")
	f.endDelay()
	f.CommitBody(f.newRequestBy("successor"))
}

func TestSpendingKeyCancelsAnEnrollmentThatItDidNotSign(t *testing.T) {
	f := newUpgradedFixture(t)
	f.replaceIdentity("identity", "administrator")
	f.commitDelayed(f.newEnroll("administrator", "hostile", ""))
	f.CommitBody(f.newCancellation("credential"))
	f.requireRejected(f.newAdvance(0, 1, 1, 1), "is not pending")
}

// A restored ledger lacks the request that canceled the first one.
func TestEnrollmentSupersedesAPendingOne(t *testing.T) {
	f := newUpgradedFixture(t)
	f.commitDelayed(f.newEnroll("identity", "foreign", ""))
	f.CommitBody(f.newAdvance(0, 1, 1, 1))
	f.commitDelayed(f.newEnroll("identity", "credential", "credential"))
	f.requireRejected(f.newAdvance(1, 2, 2, 2), "the delay starts at")
	f.endDelay()
	key := f.getEnrollment().Chain.Root.SpendingKey
	if !bytes.Equal(key, ledgertest.EncodeKey(deriveSigner("credential"))) {
		t.Errorf("the chain starts with spending key %x, expected that of the second enrollment", key)
	}
}

func TestLeaderChoosesNeitherAPinNorAChain(t *testing.T) {
	f := newChainFixture(t)
	for _, vaultID := range []string{"vault", "new"} {
		command := f.NewOpenCommand(vaultID, group.Secp256k1)
		command.Body.(*record.Open).Pin = protocol.Digest{1}
		if err := f.SubmitCommand(command).Rejection; err == nil || !strings.Contains(err.Error(), "the session's pin") {
			t.Errorf("the rejection of another pin for %s is %v", vaultID, err)
		}
	}
	request := f.newRequestBy("credential")
	request.Opening = &protocol.PinOpening{Chain: *f.getEnrollment().Chain}
	f.requireRejected(request, "does not hold the credential chain")
}

// replayChanged replays the ledger without its private data, after change has modified each record.
func (f *spendingFixture) replayChanged(change func(record.Body)) error {
	store := kvtest.NewMemory()
	replayed := protocoltest.Require(ledger.Load(store, f.Genesis))
	for index := uint64(1); index < f.GetView().Size; index++ {
		entry, batch := protocoltest.Require(f.GetView().GetRecord(index)), store.NewBatch()
		change(entry.Body)
		if result := protocoltest.Require(replayed.Replay(batch, *entry, nil)); result.Rejection != nil {
			return result.Rejection
		}
		protocoltest.Require(index, batch.Commit(kv.NoSync))
		replayed.Publish()
	}
	return nil
}

func TestReplayVerifiesPinsAndChains(t *testing.T) {
	f := newChainFixture(t)
	f.createVault()
	f.CommitBody(f.newLink("second", recoveryName))
	f.CommitBody(f.newRequestBy("second"))
	if err := f.replayChanged(func(record.Body) {}); err != nil {
		t.Fatal(err)
	}
	changeReshare := func(pin protocol.Digest) func(record.Body) {
		return func(body record.Body) {
			if open, isOpen := body.(*record.Open); isOpen && open.Generation == 1 {
				open.Pin = pin
			}
		}
	}
	changeRequest := func(change func(*record.SpendingRequest)) func(record.Body) {
		return func(body record.Body) {
			if request, isRequest := body.(*record.SpendingRequest); isRequest {
				change(request)
			}
		}
	}
	for index, c := range []struct {
		expectedText string
		change       func(record.Body)
	}{
		{"the session's pin", changeReshare(protocol.Digest{})},
		{"the session's pin", changeReshare(protocol.Digest{1})},
		{"does not hold", changeRequest(func(r *record.SpendingRequest) { r.Opening = nil })},
		{"does not hold", changeRequest(func(r *record.SpendingRequest) { r.Opening.Chain.Latest = nil })},
		{"the key's pin", changeRequest(func(r *record.SpendingRequest) { r.Opening.Salt[0]++ })},
	} {
		if err := f.replayChanged(c.change); err == nil || !strings.Contains(err.Error(), c.expectedText) {
			t.Errorf("the error of change %d is %v, expected %q", index, err, c.expectedText)
		}
	}
}

func TestLeakedSpendingKeyDiscardsNoEndorsedEnrollmentByApprovingACertificate(t *testing.T) {
	f := newUpgradedFixture(t)
	f.commitDelayed(f.newEnroll("identity", "successor", "credential"))
	f.requireRejected(f.newEnrollWith("thief", "credential", "credential", nil), "is pending")
	f.endDelay()
	f.CommitBody(f.newRequestBy("successor"))
}

func TestRecordedRedrawIsRecognizedAfterTheReplacementOfItsSpendingKey(t *testing.T) {
	f, identity := newChainFixture(t), protocoltest.NewKey("identity")
	redraw := &record.RequestRedraw{PublicKey: f.publicKey, TenantKey: identity.GetPublicKey()}
	digest := redraw.ComputeDigest(f.Genesis.ClusterID)
	redraw.Signature, redraw.Approval = identity.Sign(digest), ledgertest.SignDigest(deriveSigner("credential"), digest)
	f.CommitBody(redraw)
	f.CommitBody(f.newLink("next", recoveryName))
	err := f.GetView().CheckCommand(state.NewCommand(ledgertest.Now, redraw))
	if !errors.Is(err, state.ErrAlreadyApplied) {
		t.Errorf("the repeated request is rejected with %v, expected ErrAlreadyApplied", err)
	}
}
