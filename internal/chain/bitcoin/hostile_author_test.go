package bitcoin

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	btcaddress "github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

const distantIndex = 2_000_000_000

func (f *fixture) addDeposit(path bip32.Path, amount int64) {
	key := protocoltest.Require(f.deriveKey(path, nil))
	deposit := &wire.MsgTx{TxIn: f.deposit.TxIn, TxOut: []*wire.TxOut{wire.NewTxOut(amount, key.script)}}
	f.addInput(f.psbt, wire.OutPoint{Hash: deposit.TxHash()}, deposit, key)
}

func (f *fixture) addChange(path bip32.Path, amount Amount) {
	key := protocoltest.Require(f.deriveKey(path, nil))
	f.psbt.addOutput(amount, key.script)
	f.addDerivation(&f.psbt.outputs[len(f.psbt.outputs)-1], outputTypes, key)
}

func encodeWitness(items ...[]byte) []byte {
	encoded := bytes.NewBuffer([]byte{byte(len(items))})
	writeBytes(encoded, items...)
	return encoded.Bytes()
}

func TestSplitTransactionShowsDistantOutputAsPayment(t *testing.T) {
	const depositCount = 5
	for _, isECDSA := range []bool{false, true} {
		for signedIndex := range depositCount {
			f := newFixture(t, isECDSA, make([]bip32.Path, depositCount)...)
			for index := range depositCount {
				if index != signedIndex {
					f.psbt.inputs[index].setValue(inputFinalWitness, nil, encodeWitness(make([]byte, 64)))
				}
			}
			f.addDeposit(bip32.Path{0, distantIndex}, satoshisPerBitcoin)
			f.psbt.transaction.TxOut, f.psbt.outputs = nil, nil
			f.addChange(bip32.Path{1, distantIndex}, 6*satoshisPerBitcoin)
			review, requests, err := f.reviewPSBT()
			if err != nil || len(requests) != 2 || review.PaymentAmount != 6*satoshisPerBitcoin {
				t.Errorf("the review has %d requests, expected 2 and a payment of 6 BTC:\n%s(%v)", len(requests), review, err)
			}
		}
	}
}

// Anyone who knows the descriptor can make a deposit at any index.
func TestDistantChangeIsLimitedToTheAmountOfDistantInputs(t *testing.T) {
	for _, c := range []struct {
		inputAmount, expectedPayment Amount
		changeAmounts                []Amount
	}{
		{546, 1e8, []Amount{1e8}},
		{1e8, 1e8 + 1, []Amount{1e8 + 1}},
		{1e8, 0, []Amount{1e8}},
		{1e8, 6e7, []Amount{6e7, 6e7}},
		{1e6, 0, []Amount{4e5, 6e5}},
	} {
		f := newFixture(t, false, bip32.Path{0, 5})
		f.addDeposit(bip32.Path{0, distantIndex}, int64(c.inputAmount))
		f.psbt.transaction.TxOut, f.psbt.outputs = nil, nil
		for offset, amount := range c.changeAmounts {
			f.addChange(bip32.Path{1, distantIndex + uint32(offset)}, amount)
		}
		if review, _, err := f.reviewPSBT(); err != nil || review.PaymentAmount != c.expectedPayment {
			t.Errorf("%+v: the review is\n%s(%v)", c, review, err)
		} else if !review.HasChange() {
			t.Errorf("%+v: HasChange is false, although an output returns to the vault", c)
		}
	}
}

func TestLockTimeIsShownOnlyIfASequenceEnablesIt(t *testing.T) {
	for sequence, expected := range map[uint32]uint32{math.MaxUint32: 0, math.MaxUint32 - 1: 900_000} {
		f := newFixture(t, false, nil, nil)
		transaction := f.psbt.transaction
		transaction.LockTime, transaction.TxIn[0].Sequence, transaction.TxIn[1].Sequence = 900_000, math.MaxUint32, sequence
		review, _, err := f.reviewPSBT()
		if err != nil || review.LockTime != expected || strings.Contains(review.String(), "lock time") != (expected > 0) {
			t.Errorf("with sequence %#x, expected lock time %d in\n%s(%v)", sequence, expected, review, err)
		}
	}
}

func TestTransactionIDCoversSignatureScripts(t *testing.T) {
	program := append([]byte{txscript.OP_0, 20}, bytes.Repeat([]byte{3}, 20)...)
	nested := slices.Concat([]byte{txscript.OP_HASH160, 20}, btcaddress.Hash160(program), []byte{txscript.OP_EQUAL})
	bare, pushedProgram := []byte{txscript.OP_TRUE}, append([]byte{22}, program...)
	for name, c := range map[string]struct {
		spentScript, signatureScript []byte
		canChange                    bool
	}{
		"native":               {program, nil, false},
		"nested":               {nested, pushedProgram, false},
		"nested with a prefix": {nested, append([]byte{txscript.OP_0}, pushedProgram...), true},
		"legacy":               {bare, []byte{txscript.OP_0}, true},
	} {
		f := newFixture(t, false, nil, nil)
		f.psbt.inputs[1] = nil
		f.psbt.inputs[1].setValue(inputWitnessUTXO, nil, encodeOutput(wire.NewTxOut(satoshisPerBitcoin, c.spentScript)))
		f.psbt.inputs[1].setValue(inputFinalScript, nil, c.signatureScript)
		review, requests, err := f.reviewPSBT()
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if id := protocoltest.Require(decodeTransaction(f.signPSBT(requests))).TxID(); review.TransactionID != id ||
			strings.Contains(review.String(), "can change") != c.canChange {
			t.Errorf("%s: the transaction has ID %s, and its review is\n%s", name, id, review)
		}
	}
	// The author would remove this script after the signing, and so confirm another ID.
	f := newFixture(t, false, nil, nil)
	f.psbt.inputs[1].setValue(inputFinalScript, nil, []byte{txscript.OP_0})
	_, _, err := f.reviewPSBT()
	requireError(t, "native input with a signature script", err, "input 1: it has a signature script")
}

func TestUnverifiedChangeIsNamedAndCountsAsPayment(t *testing.T) {
	f := newFixture(t, false, nil)
	f.IsChainCodeUnverified = true
	review, _, err := f.reviewPSBT()
	if err != nil || review.PaymentAmount+review.Fee != satoshisPerBitcoin || review.Outputs[1].ChangePath != "" ||
		!strings.Contains(review.String(), "change at m/1/0 according to the request") {
		t.Errorf("the review is\n%s(%v)", review, err)
	}
}

func TestAccountPathBeforeTheVaultsPathIsIgnored(t *testing.T) {
	const hardenedBit = 1 << 31
	origin := slices.Concat(make([]byte, 4), encodeUint32(hardenedBit|84), encodeUint32(hardenedBit),
		encodeUint32(hardenedBit))
	for _, isECDSA := range []bool{false, true} {
		f := newFixture(t, isECDSA, bip32.Path{0, 2})
		for fields, types := range map[*fieldMap]derivationTypes{&f.psbt.inputs[0]: inputTypes,
			&f.psbt.outputs[1]: outputTypes} {
			index := slices.IndexFunc(*fields, func(entry field) bool { return entry.key[0] == f.selectType(types) })
			value := (*fields)[index].value
			(*fields)[index].value = slices.Concat(value[:len(value)-12], origin, value[len(value)-8:])
		}
		review, requests, err := f.reviewPSBT()
		if err != nil || review.Inputs[0].Path != "m/0/2" || review.Outputs[1].ChangePath != "m/1/0" ||
			f.executeScripts(f.signPSBT(requests)) != nil {
			t.Errorf("the review is\n%s(%v)", review, err)
		}
	}
}

func TestDerivationOfTheInternalKeyIsSelectedAmongThoseOfLeaves(t *testing.T) {
	for _, hasInternalKey := range []bool{false, true} {
		f := newFixture(t, false, bip32.Path{0, 2})
		fingerprint, leafKey := f.Key.GetFingerprint(), protocoltest.Require(f.deriveKey(bip32.Path{0, 3}, nil))
		leaf := field{append([]byte{inputTaprootDerivation}, leafKey.publicKey[1:]...),
			slices.Concat([]byte{1}, make([]byte, 32), fingerprint[:], encodeUint32(0), encodeUint32(3))}
		fields := &f.psbt.inputs[0]
		if hasInternalKey { // The internal key is then in a leaf too.
			own := &(*fields)[slices.IndexFunc(*fields, func(entry field) bool { return entry.key[0] == leaf.key[0] })]
			own.value = slices.Concat(leaf.value[:33], own.value[1:])
		} else {
			fields.deleteType(inputTaprootInternalKey)
		}
		*fields = slices.Insert(*fields, 0, leaf)
		if review, _, err := f.reviewPSBT(); err != nil || review.Inputs[0].Path != "m/0/2" {
			t.Errorf("the review is\n%s(%v), expected an input at m/0/2", review, err)
		}
	}
}
