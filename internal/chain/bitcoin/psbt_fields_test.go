package bitcoin

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestFieldIsCheckedAgainstTheFormatOfItsType(t *testing.T) {
	const global, input, output = 0, 1, 2
	f := newFixture(t, false, nil)
	publicKey, zeros := f.privateKey.PubKey().SerializeCompressed(), func(size int) []byte { return make([]byte, size) }
	xOnlyKey, xpub := publicKey[1:], slices.Concat(zeros(45), publicKey)
	leaf := []byte{1, byte(txscript.BaseLeafVersion), 1, txscript.OP_TRUE} // At depth 1.
	for _, c := range []struct {
		mapIndex       int
		keyType        byte
		keyData, value []byte
		expectedError  string
	}{
		{global, 0x01, xpub, zeros(4), ""},
		{global, 0x01, xpub[1:], zeros(4), "invalid key"},
		{global, 0x01, xpub, zeros(5), "invalid value"},
		{global, 0x03, nil, zeros(4), "needs version 2"},
		{global, 0xfb, []byte{0}, zeros(4), "invalid key"},
		{global, 0xfc, []byte{1, 'a', 0, 'b'}, nil, ""},
		{global, 0xfc, []byte{2, 'a'}, nil, "invalid key"},
		{global, 0xfd, []byte{0, 1}, nil, ""},
		{global, 0xfd, []byte{1, 0}, nil, "malformed type"},
		{input, 0x01, []byte{0}, zeros(9), "invalid key"},
		{input, 0x02, f.privateKey.PubKey().SerializeUncompressed(), zeros(71), ""},
		{input, 0x02, zeros(33), zeros(71), "invalid key"},
		{input, 0x03, nil, zeros(3), "invalid value"},
		{input, 0x04, []byte{0}, nil, "invalid key"},
		{input, 0x06, publicKey, zeros(12), ""},
		{input, 0x06, publicKey, nil, "invalid value"},
		{input, 0x08, nil, []byte{2, 0}, "invalid value"},
		{input, 0x0b, zeros(20), nil, "invalid key"},
		{input, 0x10, nil, zeros(4), "needs version 2"},
		{input, 0x12, nil, encodeUint32(1), "needs version 2"},
		{input, 0x13, nil, zeros(65), ""},
		{input, 0x13, nil, zeros(63), "invalid value"},
		{input, 0x14, zeros(65), zeros(64), "invalid key"},
		{input, 0x15, zeros(65), []byte{0xc0}, ""},
		{input, 0x15, zeros(34), []byte{0xc0}, "invalid key"},
		{input, 0x16, publicKey, zeros(5), "invalid key"},
		{input, 0x16, xOnlyKey, slices.Concat([]byte{1}, zeros(36)), ""},
		{input, 0x16, xOnlyKey, slices.Concat([]byte{2}, zeros(36)), "invalid value"},
		{input, 0x18, nil, zeros(31), "invalid value"},
		{input, 0xf0, []byte{1}, []byte{2}, ""},
		{output, 0x03, nil, zeros(8), "needs version 2"},
		{output, 0x05, nil, publicKey, "invalid value"},
		{output, 0x06, nil, slices.Concat(leaf, leaf), ""},
		{output, 0x06, nil, leaf, "invalid value"},
		{output, 0x06, nil, nil, "invalid value"},
	} {
		p := protocoltest.Require(ParsePSBT(f.psbt.Encode()))
		[]*fieldMap{&p.global, &p.inputs[0], &p.outputs[0]}[c.mapIndex].setValue(c.keyType, c.keyData, c.value)
		if _, err := ParsePSBT(p.Encode()); c.expectedError != "" {
			requireError(t, p.String(), err, c.expectedError)
		} else if err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestScriptThatContradictsTheSpentOutputIsRefused(t *testing.T) {
	for keyType, expected := range map[byte]string{0x04: "redeem script", 0x05: "witness script"} {
		f := newFixture(t, true, nil)
		f.psbt.inputs[0].setValue(keyType, nil, []byte{txscript.OP_TRUE})
		_, _, err := f.reviewPSBT()
		requireError(t, expected, err, expected)
	}
}
