package bitcoin

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestSignedTransactionIsValidAndMatchesItsReview(t *testing.T) {
	for _, isECDSA := range []bool{false, true} {
		f := newFixture(t, isECDSA, nil, bip32.Path{0, 7}, bip32.Path{1, 2})
		f.psbt.inputs[1].setValue(inputSighashType, nil, []byte{byte(txscript.SigHashAll), 0, 0, 0})
		review, requests, err := f.reviewPSBT()
		if err != nil {
			t.Fatal(err)
		}
		encoded := f.signPSBT(requests)
		if err := f.executeScripts(encoded); err != nil {
			t.Fatal(err)
		}
		signed := protocoltest.Require(decodeTransaction(encoded))
		size := (3*signed.SerializeSizeStripped() + len(encoded) + 3) / 4
		fee := Amount(3*satoshisPerBitcoin - signed.TxOut[0].Value - signed.TxOut[1].Value)
		if review.Fee != fee || fee != Amount(2*review.VirtualSize) || max(size-review.VirtualSize,
			review.VirtualSize-size) > 1 || review.TransactionID != signed.TxID() || !review.IsComplete ||
			review.PaymentAmount != satoshisPerBitcoin/2 || review.Outputs[0].Address != recipient ||
			review.Outputs[1].ChangePath != "m/1/0" || review.Inputs[1].Path != "m/0/7" {
			t.Errorf("the transaction has %d virtual bytes and a fee of %s, and its review is\n%s", size, fee, review)
		}
	}
}

func TestReviewRefusesATransactionThatCouldDifferFromIt(t *testing.T) {
	setSighashType := func(value byte) func(*PSBT) {
		return func(p *PSBT) { p.inputs[0].setValue(inputSighashType, nil, []byte{value, 0, 0, 0}) }
	}
	for _, c := range []struct {
		isECDSA  bool
		expected string
		modify   func(*PSBT)
	}{
		{false, "sighash type is 0x02", setSighashType(2)},
		{false, "sighash type is 0x03", setSighashType(3)},
		{false, "sighash type is 0x81", setSighashType(0x81)},
		{true, "sighash type is 0x00", setSighashType(0)},
		{false, "fee is unknown", func(p *PSBT) { p.inputs[1].deleteType(inputWitnessUTXO) }},
		{true, "lacks its previous transaction", func(p *PSBT) { p.inputs[1].deleteType(inputPreviousTransaction) }},
		{true, "contradicts", func(p *PSBT) { p.inputs[0].setValue(inputWitnessUTXO, nil, make([]byte, 9)) }},
		{true, "does not create", func(p *PSBT) { p.transaction.TxIn[0].PreviousOutPoint.Hash[0]++ }},
		{true, "does not create", func(p *PSBT) { p.transaction.TxIn[0].PreviousOutPoint.Index = math.MaxUint32 }},
		{false, "same output", func(p *PSBT) { p.transaction.TxIn[1] = p.transaction.TxIn[0] }},
		{false, "spends no transaction", func(p *PSBT) { p.transaction.TxIn[0].PreviousOutPoint = wire.OutPoint{} }},
		{false, "negative", func(p *PSBT) { p.transaction.TxOut[1].Value = -1 }},
		{false, "21 million", func(p *PSBT) { p.transaction.TxOut[1].Value = math.MaxInt64 }},
		{false, "the inputs to only", func(p *PSBT) { p.transaction.TxOut[1].Value += satoshisPerBitcoin }},
		{false, "needs its BIP 32 derivation", func(p *PSBT) {
			p.inputs[0].deleteType(inputTaprootDerivation)
			p.inputs[1].deleteType(inputTaprootDerivation)
		}},
	} {
		f := newFixture(t, c.isECDSA, bip32.Path{0, 0}, bip32.Path{0, 1})
		c.modify(f.psbt)
		_, _, err := f.reviewPSBT()
		requireError(t, c.expected, err, c.expected)
	}
}

func TestUnderstatedTaprootAmountInvalidatesEverySignature(t *testing.T) {
	f := newFixture(t, false, bip32.Path{0, 0}, bip32.Path{0, 1})
	understated := wire.NewTxOut(1, f.deposit.TxOut[1].PkScript)
	f.psbt.inputs[1].setValue(inputWitnessUTXO, nil, encodeOutput(understated))
	f.psbt.transaction.TxOut[1].Value -= satoshisPerBitcoin
	_, requests, err := f.reviewPSBT()
	if err != nil {
		t.Fatal(err)
	}
	if f.executeScripts(f.signPSBT(requests)) == nil { // The first failure is that of the input whose amount is true.
		t.Error("the transaction is valid, with a fee that is one bitcoin higher than shown")
	}
}

func TestOnlyASpendableAndDiscoverableOutputIsChange(t *testing.T) {
	setChange := func(path bip32.Path, merkleRoot []byte) func(*fixture) {
		return func(f *fixture) {
			key := protocoltest.Require(f.deriveKey(path, merkleRoot))
			f.psbt.outputs[1], f.psbt.transaction.TxOut[1].PkScript = nil, key.script
			f.addDerivation(&f.psbt.outputs[1], outputTypes, key)
		}
	}
	for name, c := range map[string]struct {
		input    bip32.Path
		modify   func(*fixture)
		expected string
	}{
		"vault's own address": {nil, setChange(nil, nil), "m"},
		"last near index":     {bip32.Path{0, 5}, setChange(bip32.Path{1, 100_005}, nil), "m/1/100005"},
		"distant index":       {bip32.Path{0, 5}, setChange(bip32.Path{1, 100_006}, nil), ""},
		"other branch":        {nil, setChange(bip32.Path{2, 0}, nil), ""},
		"deep path":           {nil, setChange(bip32.Path{1, 0, 0}, nil), ""},
		"script tree":         {nil, setChange(bip32.Path{1, 0}, make([]byte, 32)), ""},
		"foreign script with the vault's derivation": {nil, func(f *fixture) {
			f.psbt.transaction.TxOut[1].PkScript = append([]byte{txscript.OP_1, 32}, bytes.Repeat([]byte{7}, 32)...)
		}, ""},
		"chain code that no input confirms": {nil, func(f *fixture) { f.IsChainCodeUnverified = true }, ""},
		"chain code that the inputs confirm": {
			bip32.Path{0, 0}, func(f *fixture) { f.IsChainCodeUnverified = true }, "m/1/0"},
	} {
		f := newFixture(t, false, c.input)
		c.modify(f)
		review, _, err := f.reviewPSBT()
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		leavesNothing := review.PaymentAmount+review.Fee == satoshisPerBitcoin
		if review.Outputs[1].ChangePath != c.expected || leavesNothing != (c.expected == "") ||
			strings.Contains(review.String(), "\nchange") == leavesNothing {
			t.Errorf("%s: expected the change path %q in\n%s", name, c.expected, review)
		}
	}
}

func TestScriptWithoutAnAddressIsShownAsAScript(t *testing.T) {
	f := newFixture(t, false, nil)
	key := f.privateKey.PubKey().SerializeCompressed()
	for name, builder := range map[string]*txscript.ScriptBuilder{
		"bare key": txscript.NewScriptBuilder().AddData(key).AddOp(txscript.OP_CHECKSIG),
		"bare multisignature": txscript.NewScriptBuilder().AddInt64(1).AddData(key).AddInt64(1).
			AddOp(txscript.OP_CHECKMULTISIG),
		"short version 1": txscript.NewScriptBuilder().AddInt64(1).AddData(key[:20]),
		"data":            txscript.NewScriptBuilder().AddOp(txscript.OP_RETURN).AddData([]byte("\x1b[2J")),
	} {
		f.psbt.transaction.TxOut[0].PkScript = protocoltest.Require(builder.Script())
		review, _, err := f.reviewPSBT()
		if err != nil || review.Outputs[0].Address != "" || !strings.Contains(review.String(), "to script") ||
			strings.Contains(review.String(), "\x1b") {
			t.Errorf("%s: the review is %s (%v)", name, review, err)
		}
	}
}

func TestOtherPartysInputsAreKeptAndCounted(t *testing.T) {
	f := newFixture(t, false, bip32.Path{0, 0}, bip32.Path{0, 1})
	_, requests, _ := f.reviewPSBT()
	f.psbt.inputs[1].deleteType(inputTaprootDerivation)
	f.psbt.inputs[1].setValue(0xfc, []byte("\x0bproprietary\x00"), []byte("value"))
	review, ownRequests, err := f.reviewPSBT()
	if err != nil || len(ownRequests) != 1 || review.IsComplete || review.VirtualSize != 0 ||
		f.signPSBT(ownRequests) != nil || !bytes.Contains(f.psbt.Encode(), []byte("proprietary")) {
		t.Fatalf("the vault signs %d inputs of %s (%v)", len(ownRequests), review, err)
	}
	witness := bytes.NewBuffer([]byte{1})
	writeBytes(witness, f.signRequest(requests[1]))
	f.psbt.inputs[1].setValue(inputFinalWitness, nil, witness.Bytes())
	if review, ownRequests, err = f.reviewPSBT(); err != nil || !review.IsComplete {
		t.Fatalf("the review is %s (%v), expected a complete transaction", review, err)
	}
	if err := f.executeScripts(f.signPSBT(ownRequests)); err != nil {
		t.Error(err)
	}
}

func TestKeySpendOfAnOutputWithScripts(t *testing.T) {
	f, merkleRoot := newFixture(t, false, bip32.Path{0, 0}), bytes.Repeat([]byte{3}, 32)
	f.deposit.TxOut[0].PkScript = protocoltest.Require(f.deriveKey(bip32.Path{0, 0}, merkleRoot)).script
	f.psbt.inputs[0].setValue(inputWitnessUTXO, nil, encodeOutput(f.deposit.TxOut[0]))
	f.psbt.inputs[0].setValue(inputTaprootMerkleRoot, nil, merkleRoot)
	_, requests, err := f.reviewPSBT()
	if err == nil {
		err = f.executeScripts(f.signPSBT(requests))
	}
	if err != nil {
		t.Error(err)
	}
}
