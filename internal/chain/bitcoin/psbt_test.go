package bitcoin

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/text/encoding/unicode"

	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestEveryEncodingYieldsTheSamePSBT(t *testing.T) {
	p := newFixture(t, false, bip32.Path{0, 1}).psbt
	text, hexText := p.String(), hex.EncodeToString(p.Encode())
	utf16 := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	for name, content := range map[string]string{
		"binary": string(p.Encode()), "base64": text, "hex": hexText + "\n", "upper-case hex": strings.ToUpper(hexText),
		"0x": "0x" + hexText, "no padding": strings.TrimRight(text, "="), "quoted": `"` + text + "\"\n",
		"BOM and CRLF": "\ufeff" + regexp.MustCompile(".{64}").ReplaceAllString(text, "$0\r\n") + "\r\n",
		"UTF-16":       protocoltest.Require(utf16.String(text + "\r\n")),
	} {
		if parsed, err := ParsePSBT([]byte(content)); err != nil || parsed.String() != text {
			t.Errorf("%s: the PSBT is %v (%v)", name, parsed, err)
		}
	}
}

func TestMalformedPSBTIsRefusedWithItsCause(t *testing.T) {
	f := newFixture(t, false, bip32.Path{0, 1})
	modify := func(change func(*PSBT)) string {
		p := protocoltest.Require(ParsePSBT(f.psbt.Encode()))
		change(p)
		p.global.setValue(globalUnsignedTransaction, nil, encodeTransaction(p.transaction))
		return p.String()
	}
	for _, c := range [][2]string{
		{" \n", "empty"}, {"hello", "expected a PSBT in base64"}, {`{"psbt":"cHNidP8"}`, "found JSON"},
		{hex.EncodeToString(encodeTransaction(f.deposit)), "raw transaction"}, {"cHNidP8*", "illegal base64"},
		{string(f.psbt.Encode()) + "\n", "1 bytes follow"}, {psbtMagic + "\xff\xff\xff\xff\xff\xff\xff\xff\x7f", "truncated"},
		{psbtMagic + strings.Repeat("0", MaxPSBTSize), "expected at most"},
		{modify(func(p *PSBT) { p.global.setValue(globalVersion, nil, []byte{1, 0, 0, 0}) }), "version is 1"},
		{modify(func(p *PSBT) { p.global.setValue(globalVersion, nil, []byte{2, 0, 0, 0}) }), "none in version 2"},
		{modify(func(p *PSBT) { p.inputs[0] = append(p.inputs[0], p.inputs[0][0]) }), "occurs twice"},
		{modify(func(p *PSBT) { p.transaction.TxIn[0].SignatureScript = []byte{1} }), "signature script"},
		{modify(func(p *PSBT) { p.transaction.TxOut = nil }), "0 outputs"},
		{modify(func(p *PSBT) { p.transaction.TxIn = slices.Repeat(p.transaction.TxIn, MaxInputCount+1) }), "2501 inputs"},
		{modify(func(p *PSBT) {
			for index := range maxFieldCount {
				p.inputs[0].setValue(0xfc, []byte{byte(index)}, nil)
			}
		}), "more than 256 fields"},
	} {
		_, err := ParsePSBT([]byte(c[0]))
		requireError(t, c[1], err, c[1])
	}
	for length := range f.psbt.Encode() {
		if _, err := ParsePSBT(f.psbt.Encode()[:length]); err == nil {
			t.Errorf("the first %d bytes were parsed", length)
		}
	}
}

func encodeUint32(value uint32) []byte { return binary.LittleEndian.AppendUint32(nil, value) }

func convertToVersion2(p *PSBT) {
	p.global = fieldMap{{[]byte{globalVersion}, encodeUint32(2)}, {[]byte{globalTransactionVersion}, encodeUint32(2)},
		{[]byte{globalInputCount}, []byte{byte(len(p.inputs))}}, {[]byte{globalOutputCount}, []byte{byte(len(p.outputs))}},
		{[]byte{globalModifiableFlags}, []byte{0b11}}}
	for index, input := range p.transaction.TxIn {
		p.inputs[index].setValue(inputPreviousID, nil, input.PreviousOutPoint.Hash[:])
		p.inputs[index].setValue(inputOutputIndex, nil, encodeUint32(input.PreviousOutPoint.Index))
		p.inputs[index].setValue(inputSequence, nil, encodeUint32(input.Sequence))
	}
	for index, output := range p.transaction.TxOut {
		p.outputs[index].setValue(outputAmount, nil, encodeOutput(output)[:8])
		p.outputs[index].setValue(outputScript, nil, output.PkScript)
	}
}

func TestVersion2DescribesTheSameTransaction(t *testing.T) {
	f := newFixture(t, false, bip32.Path{0, 1}, bip32.Path{0, 2})
	expected, _, _ := f.reviewPSBT()
	convertToVersion2(f.psbt)
	review, requests, err := f.reviewPSBT()
	if err != nil || review.String() != expected.String() || f.executeScripts(f.signPSBT(requests)) != nil {
		t.Fatalf("the review is %s (%v), expected %s", review, err, expected)
	}
	if flags, _ := f.psbt.global.findValue(globalModifiableFlags); !bytes.Equal(flags, []byte{0}) {
		t.Errorf("the modifiable flags of the signed PSBT are %x", flags)
	}
	const time = 1_700_000_000
	for _, step := range []struct {
		fields          *fieldMap
		keyType         byte
		value, expected uint32
	}{
		{&f.psbt.global, globalFallbackLockTime, 7, 7}, {&f.psbt.inputs[0], inputRequiredHeight, 5, 5},
		{&f.psbt.inputs[0], inputRequiredTime, time, 5}, {&f.psbt.inputs[1], inputRequiredTime, time + 1, time + 1},
	} {
		step.fields.setValue(step.keyType, nil, encodeUint32(step.value))
		if actual, err := f.psbt.selectLockTime(); actual != step.expected {
			t.Errorf("the lock time is %d (%v), expected %d", actual, err, step.expected)
		}
	}
	f.psbt.inputs[0].deleteType(inputRequiredTime)
	_, _, err = f.reviewPSBT()
	requireError(t, "conflict", err, "both a lock height and a lock time")
}

func TestDescriptorChecksum(t *testing.T) {
	if actual := computeDescriptorChecksum("raw(deadbeef)"); actual != "89f8spxm" { // From BIP 380.
		t.Errorf("the checksum is %s", actual)
	}
}

func TestParseAmount(t *testing.T) {
	for text, expected := range map[string]Amount{"1": 1e8, "0.00000001": 1, " 0.29 ": 29e6, "21000000": maxAmount} {
		if actual, err := ParseAmount(text); actual != expected {
			t.Errorf("ParseAmount(%q) = %d, %v", text, actual, err)
		}
	}
	for _, text := range []string{"", "-1", "1,5", "1e3", "0.000000001", "21000000.00000001", "NaN"} {
		_, err := ParseAmount(text)
		requireError(t, text, err, "eight decimals")
	}
}

func TestCreatePSBT(t *testing.T) {
	f := newFixture(t, false, bip32.Path{0, 0}, bip32.Path{0, 1})
	spending := f.psbt.transaction.Copy() // It spends the first deposit, and has change.
	spending.TxIn, spending.TxOut[1].Value = spending.TxIn[:1], satoshisPerBitcoin/4
	for name, c := range map[string]struct {
		modify   func(*Withdrawal)
		expected string
	}{
		"repeated deposit": {func(w *Withdrawal) { w.Deposits = slices.Repeat(w.Deposits, 2) }, "2.00000000 BTC  in 2"},
		"spent deposit": {
			func(w *Withdrawal) { w.Deposits = append(w.Deposits, encodeTransaction(spending)) }, "1.25000000 BTC  in 2"},
		"remainder": {func(w *Withdrawal) { w.Payments = []Payment{{Address: recipient, TakesRemainder: true}} },
			"1.99999686 BTC  to " + recipient},
		"dust change":  {func(w *Withdrawal) { w.Payments[0].Amount = 199_999_500 }, "0.00000500 BTC  at"},
		"no fee":       {func(w *Withdrawal) { w.Payments[0].Amount = 199_999_900 }, "too little"},
		"dust payment": {func(w *Withdrawal) { w.Payments[0].Amount = 545 }, "dust limit"},
		"other network": {
			func(w *Withdrawal) { w.Payments[0].Address = "tb1qw508d6qejxtdg4y5r3zarvary0c5xw7kxpjzsx" }, "on mainnet"},
		"foreign deposit": {func(w *Withdrawal) {
			w.Deposits[0] = encodeTransaction(&wire.MsgTx{TxIn: spending.TxIn, TxOut: spending.TxOut[:1]})
		}, "pays neither"},
		"zero rate":              {func(w *Withdrawal) { w.FeeRate = 0 }, "fee rate"},
		"change beyond the scan": {func(w *Withdrawal) { w.ScanCount, w.ChangeIndex = 10, 10 }, "less than the scan count"},
	} {
		withdrawal := f.newWithdrawal()
		c.modify(withdrawal)
		if p, err := f.CreatePSBT(t.Context(), withdrawal); err != nil {
			requireError(t, name, err, c.expected)
		} else if review, _, err := f.ReviewPSBT(p); err != nil || !strings.Contains(review.String(), c.expected) {
			t.Errorf("%s: the review is\n%s(%v), expected %q", name, review, err, c.expected)
		}
	}
}

func FuzzReviewPSBT(fuzzer *testing.F) {
	fixtures := []*fixture{newFixture(fuzzer, false, nil, bip32.Path{0, 1}), newFixture(fuzzer, true, bip32.Path{0, 1})}
	for _, f := range fixtures {
		fuzzer.Add(f.psbt.Encode())
		convertToVersion2(f.psbt)
		fuzzer.Add(f.psbt.Encode())
	}
	fuzzer.Fuzz(func(t *testing.T, content []byte) {
		for _, f := range fixtures {
			p, err := ParsePSBT(content)
			if err != nil {
				return
			}
			if review, requests, err := f.ReviewPSBT(p); err == nil {
				encoded := f.AddSignatures(p, requests, slices.Repeat([][]byte{make([]byte, 64)}, len(requests)))
				if _, err := ParsePSBT(p.Encode()); review.IsComplete != (encoded != nil) || review.Fee < 0 || err != nil {
					t.Errorf("the review is %s, and the signed PSBT has error %v", review, err)
				}
			}
		}
	})
}
