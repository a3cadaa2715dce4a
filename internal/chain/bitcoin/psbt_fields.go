package bitcoin

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// fieldFormat is what BIP 174, 370 or 371 requires of the fields with one key type.
type fieldFormat struct {
	// isValidKeyData is nil if the key is only the type.
	isValidKeyData func([]byte) bool
	// isValidValue is nil if every value is valid, or if the code that reads the value checks it.
	isValidValue  func([]byte) bool
	needsVersion2 bool
}

const proprietaryType = 0xfc

var (
	isUint32           = newSizeCheck(4)
	isHash             = newSizeCheck(chainhash.HashSize)
	isXOnlyKey         = newSizeCheck(32)
	isSchnorrSignature = newSizeCheck(64, 65)
)

// The formats by key type. The types without a name are those that this package only passes on.
var (
	globalFormats = map[uint64]fieldFormat{
		globalUnsignedTransaction: {},
		0x01:                      {isValidKeyData: newSizeCheck(78), isValidValue: isKeyOrigin}, // An xpub.
		globalTransactionVersion:  {isValidValue: isUint32, needsVersion2: true},
		globalFallbackLockTime:    {isValidValue: isUint32, needsVersion2: true},
		globalInputCount:          {needsVersion2: true},
		globalOutputCount:         {needsVersion2: true},
		globalModifiableFlags:     {isValidValue: newSizeCheck(1), needsVersion2: true},
		globalVersion:             {},
		proprietaryType:           {isValidKeyData: isProprietaryKey},
	}
	inputFormats = map[uint64]fieldFormat{
		inputPreviousTransaction: {},
		inputWitnessUTXO:         {},
		inputPartialSignature:    {isValidKeyData: isPublicKey},
		inputSighashType:         {isValidValue: isUint32},
		inputRedeemScript:        {},
		inputWitnessScript:       {},
		inputDerivation:          {isValidKeyData: isPublicKey, isValidValue: isKeyOrigin},
		inputFinalScript:         {},
		inputFinalWitness:        {isValidValue: isWitness},
		0x0a:                     {isValidKeyData: newSizeCheck(20)}, // The preimages of four hash functions.
		0x0b:                     {isValidKeyData: isHash},
		0x0c:                     {isValidKeyData: newSizeCheck(20)},
		0x0d:                     {isValidKeyData: isHash},
		inputPreviousID:          {needsVersion2: true},
		inputOutputIndex:         {needsVersion2: true},
		inputSequence:            {needsVersion2: true},
		inputRequiredTime:        {needsVersion2: true},
		inputRequiredHeight:      {needsVersion2: true},
		inputTaprootSignature:    {isValidValue: isSchnorrSignature},
		0x14:                     {isValidKeyData: newSizeCheck(64), isValidValue: isSchnorrSignature}, // For a leaf.
		0x15:                     {isValidKeyData: isControlBlock, isValidValue: isLeafScript},
		inputTaprootDerivation:   {isValidKeyData: isXOnlyKey, isValidValue: isTaprootDerivation},
		inputTaprootInternalKey:  {isValidValue: isXOnlyKey},
		inputTaprootMerkleRoot:   {isValidValue: isHash},
		proprietaryType:          {isValidKeyData: isProprietaryKey},
	}
	outputFormats = map[uint64]fieldFormat{
		0x00:                     {}, // The redeem script.
		0x01:                     {}, // The witness script.
		outputDerivation:         {isValidKeyData: isPublicKey, isValidValue: isKeyOrigin},
		outputAmount:             {needsVersion2: true},
		outputScript:             {needsVersion2: true},
		outputTaprootInternalKey: {isValidValue: isXOnlyKey},
		0x06:                     {isValidValue: isScriptTree},
		outputTaprootDerivation:  {isValidKeyData: isXOnlyKey, isValidValue: isTaprootDerivation},
		proprietaryType:          {isValidKeyData: isProprietaryKey},
	}
)

// checkFormats accepts every field of an unknown type.
func (m fieldMap) checkFormats(formats map[uint64]fieldFormat, isVersion2 bool) error {
	for _, f := range m {
		key := bytes.NewBuffer(f.key)
		keyType, err := wire.ReadVarInt(key, 0)
		switch format, isKnown := formats[keyType]; {
		case err != nil:
			return fmt.Errorf("key %.40x has a malformed type", f.key)
		case !isKnown:
		case format.isValidKeyData == nil && key.Len() > 0,
			format.isValidKeyData != nil && !format.isValidKeyData(key.Bytes()):
			return fmt.Errorf("field %#02x has an invalid key of %d bytes", keyType, len(f.key))
		case format.needsVersion2 && !isVersion2:
			return fmt.Errorf("field %#02x needs version 2, and the PSBT has version 0", keyType)
		case format.isValidValue != nil && !format.isValidValue(f.value):
			return fmt.Errorf("field %#02x has an invalid value of %d bytes", keyType, len(f.value))
		}
	}
	return nil
}

func newSizeCheck(sizes ...int) func([]byte) bool {
	return func(content []byte) bool { return slices.Contains(sizes, len(content)) }
}

// isPublicKey checks only the size and the prefix, since no key of a PSBT is used.
func isPublicKey(key []byte) bool {
	return len(key) == 33 && (key[0] == 2 || key[0] == 3) || len(key) == 65 && key[0] == 4
}

// isKeyOrigin expects a fingerprint and a path.
func isKeyOrigin(origin []byte) bool { return len(origin) >= 4 && len(origin)%4 == 0 }

// skipLeafHashes returns the key origin of a Taproot derivation, or nil if that is truncated.
func skipLeafHashes(derivation []byte) []byte {
	reader := bytes.NewBuffer(derivation)
	leafCount, err := wire.ReadVarInt(reader, 0)
	if err != nil || leafCount > uint64(reader.Len()/chainhash.HashSize) {
		return nil
	}
	return reader.Bytes()[leafCount*chainhash.HashSize:]
}

func isTaprootDerivation(derivation []byte) bool { return isKeyOrigin(skipLeafHashes(derivation)) }

func isWitness(encoded []byte) bool {
	_, isValid := decodeWitness(encoded)
	return isValid
}

func isControlBlock(block []byte) bool {
	return len(block) >= txscript.ControlBlockBaseSize && len(block) <= txscript.ControlBlockMaxSize &&
		(len(block)-txscript.ControlBlockBaseSize)%txscript.ControlBlockNodeSize == 0
}

// isLeafScript expects a script and its leaf version.
func isLeafScript(value []byte) bool { return len(value) > 0 }

// isScriptTree expects the leaves of a complete binary tree, in depth-first order.
func isScriptTree(encoded []byte) bool {
	var subtreeDepths []int
	for reader := bytes.NewBuffer(encoded); reader.Len() > 0; {
		header := reader.Next(2) // The depth and the leaf version.
		if _, err := readBytes(reader); err != nil || header[0] > txscript.ControlBlockMaxNodeCount || header[1]%2 != 0 {
			return false
		}
		depth := int(header[0])
		for len(subtreeDepths) > 0 && subtreeDepths[len(subtreeDepths)-1] == depth {
			subtreeDepths, depth = subtreeDepths[:len(subtreeDepths)-1], depth-1
		}
		subtreeDepths = append(subtreeDepths, depth)
	}
	return slices.Equal(subtreeDepths, []int{0})
}

// isProprietaryKey expects an identifier and a subtype, which any data may follow.
func isProprietaryKey(keyData []byte) bool {
	reader := bytes.NewBuffer(keyData)
	_, err := readBytes(reader)
	if err == nil {
		_, err = wire.ReadVarInt(reader, 0)
	}
	return err == nil
}
