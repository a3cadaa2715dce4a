package ledger_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls/dklstest"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

var (
	ecdsaKeyType   = protocol.KeyType{Curve: group.Secp256k1, Scheme: protocol.SchemeECDSA}
	taprootKeyType = protocol.KeyType{Curve: group.Secp256k1}
)

func (f *spendingFixture) enrollWithRecoveryKey() {
	f.CommitBody(ledgertest.NewEnrollWithRecoveryKey(f.GetView(), ledgertest.Tenant, deriveSigner("identity"),
		deriveSigner("credential"), nil, ledgertest.EncodeKey(deriveSigner("recovery"))))
}

// issueTypedKey commits the vault's next generation, and selects its key for requests.
func (f *spendingFixture) issueTypedKey(vaultID string, keyType protocol.KeyType) *protocol.Descriptor {
	session := f.OpenTypedSession(vaultID, keyType)
	keyRecord := session.IssueUnanimous()
	f.CommitIssue(session, keyRecord, nil)
	f.publicKey = keyRecord.PublicKey
	return session.Descriptor
}

func (f *spendingFixture) requireOpenRejected(vaultID string, keyType protocol.KeyType, expectedText string) {
	f.Helper()
	if err := f.SubmitCommand(f.NewTypedOpenCommand(vaultID, keyType)).Rejection; err == nil ||
		!strings.Contains(err.Error(), expectedText) {
		f.Fatalf("the rejection of a %s session is %v, expected %q", keyType, err, expectedText)
	}
}

func (f *spendingFixture) newRequestFor(
	purpose protocol.Purpose, signer string, tweaks ...frost.Tweak,
) *record.SpendingRequest {
	request := f.newRequestBy(signer)
	request.Authorization.Purpose, request.Authorization.Tweaks = purpose, tweaks
	request.Authorization = ledgertest.SignAuthorization(f.Genesis.ClusterID, deriveSigner(signer), request.Authorization)
	return request
}

func TestECDSAKeyNeedsVersion6APinAndItsCurve(t *testing.T) {
	old := newSpendingFixture(t, protocol.Version5)
	old.enrollWithRecoveryKey()
	old.requireOpenRejected("vault", ecdsaKeyType, "needs protocol version 6")

	f := newSpendingFixture(t, protocol.Version6)
	f.requireOpenRejected("vault", ecdsaKeyType, "must be pinned")
	f.enrollWithRecoveryKey()
	f.requireOpenRejected("vault", protocol.KeyType{Curve: group.Ed25519, Scheme: protocol.SchemeECDSA}, "needs curve")
	descriptor := f.issueTypedKey("vault", ecdsaKeyType)
	var decoded protocol.Descriptor
	requireEqual(t, "decoding error", wire.Decode(wire.Encode(descriptor), &decoded), nil)
	requireEqual(t, "decoded key type", decoded.GetKeyType(), ecdsaKeyType)
	decoded.Version = protocol.Version5
	if _, err := protocol.NewSession(&decoded); err == nil {
		t.Error("a descriptor of version 5 has an ECDSA key")
	}
}

func TestSchemeIsFixedByTheOpenSessionAndByTheKey(t *testing.T) {
	for _, keyTypes := range [][2]protocol.KeyType{{ecdsaKeyType, taprootKeyType}, {taprootKeyType, ecdsaKeyType}} {
		own, other := keyTypes[0], keyTypes[1]
		f := newSpendingFixture(t, protocol.Version6)
		f.enrollWithRecoveryKey()
		aborted := f.OpenTypedSession("vault", other)
		f.requireOpenRejected("vault", own, state.ErrCurveConflict.Error())
		f.CommitBody(&record.Abort{SessionID: aborted.SessionID})

		first := f.issueTypedKey("vault", own)
		requireEqual(t, "both schemes have one pin", first.Pin == aborted.Pin, false)
		f.requireOpenRejected("vault", other, state.ErrCurveConflict.Error())
		reshare := f.issueTypedKey("vault", f.GetVault("vault").GetKeyType())
		requireEqual(t, "the reshare's key type", reshare.GetKeyType(), own)
		requireEqual(t, "the reshare's pin", reshare.Pin, first.Pin)

		f.requireRejected(f.newRequestFor(other.Scheme.GetSigningPurpose(), "credential"), "has scheme "+own.Scheme.String())
		f.requireRejected(f.newRequestFor(own.Scheme.GetSigningPurpose(), "recovery"), "not the current spending key")
		f.requireRejected(f.newRequestFor(protocol.PurposeSignECDSA, "credential", frost.Tweak{}), "must hide its tweak")
		f.CommitBody(f.newRequestFor(own.Scheme.GetSigningPurpose(), "credential"))
		f.CommitBody(f.newRequestFor(protocol.PurposeExport, "recovery"))
	}
}

func TestAddressIndexFindsAKeyOnlyByAnAddressThatItCanSpendFrom(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version6)
	f.enrollWithRecoveryKey()
	index := ledgertest.NewAddressIndex()
	for _, keyType := range []protocol.KeyType{ecdsaKeyType, taprootKeyType} {
		descriptor := f.issueTypedKey(keyType.Scheme.String(), keyType)
		for _, chain := range []address.Chain{address.BitcoinTaproot, address.BitcoinSegwit, address.Ethereum, address.Tron} {
			payload := protocoltest.Require(chain.ComputePayload(f.publicKey))
			vault, err := index.SearchVault(t.Context(), &f.GetView().View, payload)
			if chain.GetKeyType() == keyType && (err != nil || vault.Hash != descriptor.VaultHash) ||
				chain.GetKeyType() != keyType && !errors.Is(err, ledger.ErrNotFound) {
				t.Errorf("the %s address of a %s key yields vault %v and error %v", chain, keyType, vault, err)
			}
			altered := append(bytes.Clone(payload[:len(payload)-1]), payload[len(payload)-1]^1)
			_, err = index.SearchVault(t.Context(), &f.GetView().View, altered)
			requireEqual(t, "an altered payload is not found", errors.Is(err, ledger.ErrNotFound), true)
		}
	}
}

func TestECDSAEvidenceConvictsFromVersion6(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		f := newSpendingFixture(t, version)
		culprit := protocoltest.NewKey(f.Genesis.Operators[0].Name)
		evidence, _ := dklstest.BuildEvidence(f.Genesis.ClusterID, culprit, dkls.RoundSign)
		conviction := &record.ConvictECDSASigner{Evidence: protocol.ECDSAEvidence{Evidence: evidence}}
		if version == protocol.Version5 {
			f.requireRejected(conviction, "protocol version 6")
		} else if f.CommitBody(conviction); !f.GetView().Registry.IsEjected(culprit.GetPublicKey()) {
			t.Error("the verdict ejected nobody")
		}
	}
}
