// Package bitcoin reads, reviews, creates and completes partially signed Bitcoin transactions (BIP 174, 370 and 371)
// that spend from one vault. It holds no key, and trusts no field of a PSBT that a signature does not cover.
package bitcoin

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// Limits of a PSBT. Nodes relay no transaction with more inputs or outputs.
const (
	MaxPSBTSize    = 32 << 20
	MaxInputCount  = 2500
	MaxOutputCount = 3500
	// MaxFileSize covers a PSBT of MaxPSBTSize in hex.
	MaxFileSize = 2*MaxPSBTSize + 1<<20

	maxFieldCount = 256
)

const psbtMagic = "psbt\xff"

// The key types of the global map, an input's map, and an output's map.
const (
	globalUnsignedTransaction = 0x00
	globalTransactionVersion  = 0x02
	globalFallbackLockTime    = 0x03
	globalInputCount          = 0x04
	globalOutputCount         = 0x05
	globalModifiableFlags     = 0x06
	globalVersion             = 0xfb

	inputPreviousTransaction = 0x00
	inputWitnessUTXO         = 0x01
	inputPartialSignature    = 0x02
	inputSighashType         = 0x03
	inputRedeemScript        = 0x04
	inputWitnessScript       = 0x05
	inputDerivation          = 0x06
	inputFinalScript         = 0x07
	inputFinalWitness        = 0x08
	inputPreviousID          = 0x0e
	inputOutputIndex         = 0x0f
	inputSequence            = 0x10
	inputRequiredTime        = 0x11
	inputRequiredHeight      = 0x12
	inputTaprootSignature    = 0x13
	inputTaprootDerivation   = 0x16
	inputTaprootInternalKey  = 0x17
	inputTaprootMerkleRoot   = 0x18

	outputDerivation         = 0x02
	outputAmount             = 0x03
	outputScript             = 0x04
	outputTaprootInternalKey = 0x05
	outputTaprootDerivation  = 0x07
)

// field is one key-value pair. The first byte of key is its type, for all types that this package reads.
type field struct{ key, value []byte }

// fieldMap keeps unknown fields, and the order of all.
type fieldMap []field

// findValue returns the value of the field whose key is only keyType.
func (m fieldMap) findValue(keyType byte) (value []byte, found bool) {
	for _, f := range m {
		if len(f.key) == 1 && f.key[0] == keyType {
			return f.value, true
		}
	}
	return nil, false
}

func (m *fieldMap) setValue(keyType byte, keyData, value []byte) {
	key := append([]byte{keyType}, keyData...)
	*m = append(slices.DeleteFunc(*m, func(f field) bool { return bytes.Equal(f.key, key) }), field{key, value})
}

// PSBT is a partially signed transaction of version 0 or 2.
type PSBT struct {
	global          fieldMap
	inputs, outputs []fieldMap
	transaction     *wire.MsgTx
	// skipped is set only by CreatePSBT, and is not encoded.
	skipped *SkippedOutputs
}

// ParsePSBT accepts a PSBT in binary, base64 or hex. It ignores a byte order mark and whitespace in text.
func ParsePSBT(content []byte) (*PSBT, error) {
	if len(content) > MaxFileSize {
		return nil, fmt.Errorf("the PSBT has %d bytes, expected at most %d", len(content), MaxFileSize)
	}
	if !bytes.HasPrefix(content, []byte(psbtMagic)) {
		var err error
		if content, err = decodePSBTText(content); err != nil {
			return nil, err
		}
	}
	if len(content) > MaxPSBTSize {
		return nil, fmt.Errorf("the PSBT has %d bytes, expected at most %d", len(content), MaxPSBTSize)
	}
	p, err := decodePSBT(bytes.NewBuffer(content[len(psbtMagic):]))
	if err != nil {
		return nil, fmt.Errorf("invalid PSBT: %w", err)
	}
	return p, nil
}

func decodePSBTText(content []byte) (decoded []byte, err error) {
	text := string(slices.DeleteFunc(bytes.Clone(fileio.DecodeText(content)), func(character byte) bool {
		return character == ' ' || character >= '\t' && character <= '\r'
	}))
	switch text = strings.TrimPrefix(strings.Trim(strings.TrimSpace(text), `"`), "0x"); {
	case text == "":
		return nil, errors.New("the PSBT is empty")
	case strings.HasPrefix(text, "cHNidP"):
		decoded, err = base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "="))
	case strings.HasPrefix(text, "70736274"):
		decoded, err = hex.DecodeString(text)
	case strings.HasPrefix(text, "{"):
		return nil, errors.New("expected a PSBT, and found JSON; pass only its field, as `jq -r .psbt` prints it")
	case strings.HasPrefix(text, "01000000"), strings.HasPrefix(text, "02000000"):
		return nil, errors.New("expected a PSBT, and found a raw transaction, which lacks the amounts of its inputs")
	}
	if err != nil {
		return nil, fmt.Errorf("invalid PSBT: %w", err)
	} else if !bytes.HasPrefix(decoded, []byte(psbtMagic)) {
		return nil, errors.New("expected a PSBT in base64 (cHNidP…), hex (70736274ff…) or binary")
	}
	return decoded, nil
}

func decodePSBT(reader *bytes.Buffer) (p *PSBT, err error) {
	p = new(PSBT)
	if p.global, err = readFieldMap(reader); err != nil {
		return nil, fmt.Errorf("global fields: %w", err)
	}
	inputCount, outputCount, err := p.readGlobalFields()
	switch {
	case err != nil:
		return nil, err
	case inputCount == 0 || inputCount > MaxInputCount:
		return nil, fmt.Errorf("it has %d inputs, expected 1 to %d", inputCount, MaxInputCount)
	case outputCount == 0 || outputCount > MaxOutputCount:
		return nil, fmt.Errorf("it has %d outputs, expected 1 to %d", outputCount, MaxOutputCount)
	}
	isVersion2 := p.transaction == nil
	if err := p.global.checkFormats(globalFormats, isVersion2); err != nil {
		return nil, fmt.Errorf("global fields: %w", err)
	}
	if p.inputs, err = readFieldMaps(reader, inputCount, inputFormats, isVersion2); err != nil {
		return nil, fmt.Errorf("input %w", err)
	}
	if p.outputs, err = readFieldMaps(reader, outputCount, outputFormats, isVersion2); err != nil {
		return nil, fmt.Errorf("output %w", err)
	}
	if reader.Len() > 0 {
		return nil, fmt.Errorf("%d bytes follow its last output", reader.Len())
	}
	if isVersion2 {
		p.transaction, err = p.buildTransaction()
	}
	return p, err
}

// readGlobalFields sets p.transaction if the PSBT has version 0.
func (p *PSBT) readGlobalFields() (inputCount, outputCount uint64, err error) {
	version, _, err := p.global.readUint32(globalVersion)
	encoded, hasTransaction := p.global.findValue(globalUnsignedTransaction)
	switch {
	case err != nil:
		return 0, 0, err
	case version != 0 && version != 2:
		return 0, 0, fmt.Errorf("its version is %d, expected 0 or 2", version)
	case hasTransaction != (version == 0):
		return 0, 0, errors.New("expected an unsigned transaction in version 0, and none in version 2")
	case version == 2:
		return p.readCounts()
	}
	reader := bytes.NewReader(encoded)
	p.transaction = new(wire.MsgTx)
	if err := p.transaction.DeserializeNoWitness(reader); err != nil || reader.Len() > 0 {
		return 0, 0, errors.New("its unsigned transaction is malformed")
	}
	if slices.ContainsFunc(p.transaction.TxIn, func(input *wire.TxIn) bool { return len(input.SignatureScript) > 0 }) {
		return 0, 0, errors.New("its unsigned transaction has a signature script")
	}
	return uint64(len(p.transaction.TxIn)), uint64(len(p.transaction.TxOut)), nil
}

var errTruncated = errors.New("the data is truncated")

// readBytes reads a length and that many bytes, which alias the buffer.
func readBytes(reader *bytes.Buffer) ([]byte, error) {
	length, err := wire.ReadVarInt(reader, 0)
	if err != nil || length > uint64(reader.Len()) {
		return nil, errTruncated
	}
	return slices.Clip(reader.Next(int(length))), nil
}

// readFieldMaps returns an error that starts with the index of the invalid map.
func readFieldMaps(
	reader *bytes.Buffer, count uint64, formats map[uint64]fieldFormat, isVersion2 bool,
) (maps []fieldMap, err error) {
	maps = make([]fieldMap, count)
	for index := range maps {
		if maps[index], err = readFieldMap(reader); err == nil {
			err = maps[index].checkFormats(formats, isVersion2)
		}
		if err != nil {
			return nil, fmt.Errorf("%d: %w", index, err)
		}
	}
	return maps, nil
}

func readFieldMap(reader *bytes.Buffer) (fields fieldMap, err error) {
	keys := make(map[string]bool)
	for {
		var f field
		if f.key, err = readBytes(reader); err != nil || len(f.key) == 0 {
			return fields, err
		}
		switch f.value, err = readBytes(reader); {
		case err != nil:
			return nil, err
		case keys[string(f.key)]:
			return nil, fmt.Errorf("key %.40x occurs twice", f.key)
		case len(fields) == maxFieldCount:
			return nil, fmt.Errorf("it has more than %d fields", maxFieldCount)
		}
		fields, keys[string(f.key)] = append(fields, f), true
	}
}

// Encode returns the binary form.
func (p *PSBT) Encode() []byte {
	output := bytes.NewBufferString(psbtMagic)
	for _, fields := range slices.Concat([]fieldMap{p.global}, p.inputs, p.outputs) {
		for _, f := range fields {
			writeBytes(output, f.key, f.value)
		}
		output.WriteByte(0)
	}
	return output.Bytes()
}

// String returns the base64 form.
func (p *PSBT) String() string { return base64.StdEncoding.EncodeToString(p.Encode()) }

// writeBytes writes each value after its length.
func writeBytes(output *bytes.Buffer, values ...[]byte) {
	for _, value := range values {
		_ = wire.WriteVarBytes(output, 0, value) // A bytes.Buffer returns no error.
	}
}

func decodeTransaction(encoded []byte) (*wire.MsgTx, error) {
	transaction, reader := new(wire.MsgTx), bytes.NewReader(encoded)
	if err := transaction.Deserialize(reader); err != nil || reader.Len() > 0 {
		return nil, errors.New("the transaction is malformed")
	}
	return transaction, nil
}

func encodeTransaction(transaction *wire.MsgTx) []byte {
	var output bytes.Buffer
	_ = transaction.Serialize(&output) // A bytes.Buffer returns no error.
	return output.Bytes()
}
