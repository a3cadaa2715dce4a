package bitcoin

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	btcaddress "github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
)

// ChangeBranch is the first index of the paths of change. Deposits have 0.
const ChangeBranch = 1

// The arguments of FormatDescriptor for m, m/0/* and m/1/*.
const (
	OwnSuffix     = ""
	ReceiveSuffix = "/0/*"
	ChangeSuffix  = "/1/*"
)

// Wallet is the public data of a vault.
type Wallet struct {
	Key *bip32.ExtendedKey
	// IsECDSA selects P2WPKH outputs instead of Taproot ones.
	IsECDSA bool
	// Network decides only how addresses are written. A signature is valid on every network.
	Network address.Network
	// IsChainCodeUnverified is set if the author of the PSBT may have chosen the chain code of Key.
	IsChainCodeUnverified bool
}

// walletKey is a child key with its output script.
type walletKey struct {
	path              bip32.Path
	publicKey, script []byte
}

func (w *Wallet) deriveKey(path bip32.Path, merkleRoot []byte) (walletKey, error) {
	child, err := w.Key.DeriveChild(path)
	if err != nil {
		return walletKey{}, err
	}
	key := walletKey{path: path, publicKey: child.PublicKey}
	if w.IsECDSA {
		key.script = append([]byte{txscript.OP_0, txscript.OP_DATA_20}, btcaddress.Hash160(child.PublicKey)...)
		return key, nil
	}
	internalKey, err := btcec.ParsePubKey(child.PublicKey)
	if err == nil {
		key.script, err = txscript.PayToTaprootScript(txscript.ComputeTaprootOutputKey(internalKey, merkleRoot))
	}
	return key, err
}

// hasScriptType reports whether script is of the kind that the vault's addresses have.
func (w *Wallet) hasScriptType(script []byte) bool {
	if w.IsECDSA {
		return txscript.IsPayToWitnessPubKeyHash(script)
	}
	return txscript.IsPayToTaproot(script)
}

// findKey returns the key whose output script is script: that of the path which fields claim, or the vault's own.
func (w *Wallet) findKey(script, merkleRoot []byte, fields fieldMap, types derivationTypes) (_ walletKey, found bool) {
	if !w.hasScriptType(script) {
		return walletKey{}, false
	}
	for _, path := range []bip32.Path{w.findClaimedPath(fields, types), nil} {
		if key, err := w.deriveKey(path, merkleRoot); err == nil && bytes.Equal(key.script, script) {
			return key, true
		}
	}
	return walletKey{}, false
}

// findClaimedPath returns the path of the likeliest derivation in fields. Trying all of them would cost minutes in the
// largest PSBT.
func (w *Wallet) findClaimedPath(fields fieldMap, types derivationTypes) (path bip32.Path) {
	const internalKeyRank, fingerprintRank, keySpendRank = 4, 2, 1
	fingerprint, highestRank := w.Key.GetFingerprint(), -1
	internalKey, _ := fields.findValue(types.internalKey)
	for _, f := range fields {
		if f.key[0] != w.selectType(types) {
			continue
		}
		origin, rank := f.value, 0
		if !w.IsECDSA {
			origin = skipLeafHashes(f.value)
		}
		if bytes.Equal(f.key[1:], internalKey) {
			rank += internalKeyRank
		}
		if bytes.HasPrefix(origin, fingerprint[:]) {
			rank += fingerprintRank
		}
		if len(f.value) <= len(origin)+1 { // It names no leaf.
			rank += keySpendRank
		}
		if rank > highestRank {
			path, highestRank = decodePath(origin[len(fingerprint):]), rank // ParsePSBT has checked the size.
		}
	}
	return path
}

// decodePath omits everything up to the last hardened index. A wallet that has imported only the xpub records any
// fingerprint and account path.
func decodePath(encoded []byte) (path bip32.Path) {
	for ; len(encoded) >= 4 && len(path) <= bip32.MaxDepth; encoded = encoded[4:] {
		if index := binary.LittleEndian.Uint32(encoded); index > bip32.MaxIndex {
			path = nil
		} else {
			path = append(path, index)
		}
	}
	return path
}

// derivationTypes holds the key types that describe a key in an input's or an output's map.
type derivationTypes struct{ ecdsa, taproot, internalKey byte }

var (
	inputTypes  = derivationTypes{inputDerivation, inputTaprootDerivation, inputTaprootInternalKey}
	outputTypes = derivationTypes{outputDerivation, outputTaprootDerivation, outputTaprootInternalKey}
)

func (w *Wallet) selectType(types derivationTypes) byte {
	if w.IsECDSA {
		return types.ecdsa
	}
	return types.taproot
}

// addDerivation sets the fields from which findKey returns key.
func (w *Wallet) addDerivation(fields *fieldMap, types derivationTypes, key walletKey) {
	fingerprint := w.Key.GetFingerprint()
	origin := fingerprint[:]
	for _, index := range key.path {
		origin = binary.LittleEndian.AppendUint32(origin, index)
	}
	if w.IsECDSA {
		fields.setValue(types.ecdsa, key.publicKey, origin)
		return
	}
	fields.setValue(types.taproot, key.publicKey[1:], append([]byte{0}, origin...))
	fields.setValue(types.internalKey, nil, key.publicKey[1:])
}

// FormatDescriptor returns the output descriptor (BIP 380) of the addresses whose paths follow m with pathSuffix.
func (w *Wallet) FormatDescriptor(pathSuffix string) string {
	function := "tr"
	if w.IsECDSA {
		function = "wpkh"
	}
	descriptor := fmt.Sprintf("%s([%x]%s%s)", function, w.Key.GetFingerprint(),
		w.Key.EncodePublic(w.Network == address.Mainnet), pathSuffix)
	return descriptor + "#" + computeDescriptorChecksum(descriptor)
}

// computeDescriptorChecksum follows BIP 380. descriptor must have only ASCII characters.
func computeDescriptorChecksum(descriptor string) string {
	const (
		inputAlphabet = "0123456789()[],'/*abcdefgh@:$%{}IJKLMNOPQRSTUVWXYZ&+-.;<=>?!^_|~" +
			"ijklmnopqrstuvwxyzABCDEFGH`#\"\\ "
		outputAlphabet = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
		checksumLength = 8
	)
	state := uint64(1)
	addSymbol := func(symbol int) {
		overflow := state >> 35
		state = (state&(1<<35-1))<<5 ^ uint64(symbol)
		for bit, generator := range []uint64{0xf5dee51989, 0xa9fdca3312, 0x1bab10e32d, 0x3706b1677a, 0x644d626ffd} {
			state ^= (overflow >> bit & 1) * generator
		}
	}
	groupSymbol := 0
	for offset, character := range descriptor {
		position := strings.IndexRune(inputAlphabet, character)
		addSymbol(position & 31)
		groupSymbol = 3*groupSymbol + position>>5
		if offset%3 == 2 || offset == len(descriptor)-1 {
			addSymbol(groupSymbol)
			groupSymbol = 0
		}
	}
	for range checksumLength {
		addSymbol(0)
	}
	checksum := make([]byte, checksumLength)
	for index := range checksum {
		checksum[index] = outputAlphabet[(state^1)>>(5*(checksumLength-1-index))&31]
	}
	return string(checksum)
}
