package chains

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/psbt/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

const distantIndex = 2_000_000_000

var authorKey, authorPublicKey = btcec.PrivKeyFromBytes([]byte("author"))

func deriveKey(key *hdkeychain.ExtendedKey, path []uint32) *hdkeychain.ExtendedKey {
	for _, index := range path {
		key = require(key.Derive(index))
	}
	return key
}

func encodeTaprootAddress(internalKey *btcec.PublicKey, merkleRoot []byte) string {
	outputKey := schnorr.SerializePubKey(txscript.ComputeTaprootOutputKey(internalKey, merkleRoot))
	return require(address.NewAddressTaproot(outputKey, regtestParameters)).String()
}

func encodeSegwitAddress(key *btcec.PublicKey) string {
	hash := address.Hash160(key.SerializeCompressed())
	return require(address.NewAddressWitnessPubKeyHash(hash, regtestParameters)).String()
}

// The addresses of authorKey.
var (
	nativeAddress = encodeSegwitAddress(authorPublicKey)
	nestedAddress = require(address.NewAddressScriptHash(computeScript(nativeAddress), regtestParameters)).String()
	legacyAddress = require(address.NewAddressPubKeyHash(address.Hash160(authorPublicKey.SerializeCompressed()),
		regtestParameters)).String()
)

// coinOwner says who can spend an output, and what a PSBT claims about that.
type coinOwner struct {
	address          string
	isVault          bool
	path             []uint32
	merkleRoot       []byte
	claimedPublicKey *btcec.PublicKey
}

// psbtAuthor builds random PSBTs for one transaction, with btcd's packages alone.
type psbtAuthor struct {
	*rand.Rand
	vaultKey             *hdkeychain.ExtendedKey
	isECDSA              bool
	inputs, outputs      []coinOwner
	deposit, transaction *wire.MsgTx
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (a *psbtAuthor) drawVaultOwner() coinOwner {
	owner := coinOwner{isVault: true, path: drawElement(a.Rand, nil, []uint32{0, a.Uint32N(50)},
		[]uint32{1, a.Uint32N(50)}, []uint32{a.Uint32N(2), distantIndex + a.Uint32N(50)}, []uint32{1, distantIndex},
		[]uint32{2, 0}, []uint32{1, 0, 0})}
	owner.claimedPublicKey = require(deriveKey(a.vaultKey, owner.path).ECPubKey())
	if a.isECDSA {
		owner.address = encodeSegwitAddress(owner.claimedPublicKey)
		return owner
	} else if a.IntN(6) == 0 {
		owner.merkleRoot = bytes.Repeat([]byte{7}, 32)
	}
	owner.address = encodeTaprootAddress(owner.claimedPublicKey, owner.merkleRoot)
	return owner
}

// drawOwners gives the author's coins a derivation of the vault too.
func (a *psbtAuthor) drawOwners(count int, authorAddresses ...string) (owners []coinOwner) {
	for range count {
		owner := a.drawVaultOwner()
		if a.IntN(4) == 0 {
			owner.isVault, owner.address = false, drawElement(a.Rand, authorAddresses...)
		}
		owners = append(owners, owner)
	}
	return owners
}

// drawTransaction spends output i of a.deposit, which pays a.inputs[i].
func (a *psbtAuthor) drawTransaction(height uint32) {
	a.transaction = &wire.MsgTx{Version: drawElement[int32](a.Rand, 1, 2, 2),
		LockTime: drawElement(a.Rand, 0, 0, height, height+1000, 4_000_000_000)}
	remainder := -2000 - a.Int64N(5000)
	sequences := drawElement(a.Rand, []uint32{wire.MaxTxInSequenceNum}, []uint32{wire.MaxTxInSequenceNum, 0, 1},
		[]uint32{wire.MaxTxInSequenceNum - 2, 1000, wire.SequenceLockTimeDisabled | 1000})
	for index := range a.inputs {
		a.transaction.AddTxIn(&wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: a.deposit.TxHash(), Index: uint32(index)},
			Sequence: drawElement(a.Rand, sequences...)})
		remainder += a.deposit.TxOut[index].Value
	}
	a.outputs = a.drawOwners(1+a.IntN(3), nativeAddress, legacyAddress, encodeTaprootAddress(authorPublicKey, nil))
	for index, owner := range a.outputs {
		amount := remainder
		if index < len(a.outputs)-1 {
			amount = remainder/10 + a.Int64N(remainder/2)
		}
		a.transaction.AddTxOut(wire.NewTxOut(amount, computeScript(owner.address)))
		remainder -= amount
	}
}

func (a *psbtAuthor) describeOwner(owner coinOwner) psbt.POutput {
	const hardened = hdkeychain.HardenedKeyStart
	path := slices.Concat(drawElement(a.Rand, nil, []uint32{hardened + 84, hardened, hardened}), owner.path)
	if a.isECDSA {
		return psbt.POutput{Bip32Derivation: []*psbt.Bip32Derivation{
			{PubKey: owner.claimedPublicKey.SerializeCompressed(), Bip32Path: path}}}
	}
	return psbt.POutput{TaprootBip32Derivation: []*psbt.TaprootBip32Derivation{
		{XOnlyPubKey: schnorr.SerializePubKey(owner.claimedPublicKey), Bip32Path: path}}}
}

// signAuthorInput returns the signature script and the witness of one of the author's inputs. With isMalleated, a
// legacy input gets another valid signature.
func (a *psbtAuthor) signAuthorInput(index int, isMalleated bool) ([]byte, wire.TxWitness) {
	spent, program := a.deposit.TxOut[index], computeScript(nativeAddress)
	if a.inputs[index].address == legacyAddress {
		sighashType := txscript.SigHashAll
		if isMalleated {
			sighashType = txscript.SigHashNone
		}
		return require(txscript.SignatureScript(a.transaction, index, spent.PkScript, sighashType, authorKey, true)), nil
	}
	hashes := txscript.NewTxSigHashes(a.transaction, txscript.NewCannedPrevOutputFetcher(program, spent.Value))
	witness := require(txscript.WitnessSignature(a.transaction, hashes, index, spent.Value, program, txscript.SigHashAll,
		authorKey, true))
	if a.inputs[index].address == nestedAddress {
		return append([]byte{byte(len(program))}, program...), witness
	}
	return nil, witness
}

func encodeWitness(witness wire.TxWitness) []byte {
	var encoded bytes.Buffer
	_ = psbt.WriteTxWitness(&encoded, witness) // A bytes.Buffer returns no error.
	return encoded.Bytes()
}

// drawPSBT asks for the vault's signatures of the inputs that isRequested selects, and hides its other inputs.
func (a *psbtAuthor) drawPSBT(isRequested func(index int) bool) *psbt.Packet {
	packet := require(psbt.NewFromUnsignedTx(a.transaction))
	for index, owner := range a.inputs {
		described, input := a.describeOwner(owner), &packet.Inputs[index]
		*input = psbt.PInput{WitnessUtxo: new(*a.deposit.TxOut[index]), NonWitnessUtxo: a.deposit,
			Bip32Derivation: described.Bip32Derivation, TaprootBip32Derivation: described.TaprootBip32Derivation,
			TaprootMerkleRoot: owner.merkleRoot}
		if owner.isVault && !isRequested(index) {
			input.FinalScriptWitness = encodeWitness(wire.TxWitness{make([]byte, 64)})
		} else if !owner.isVault && a.IntN(3) > 0 {
			signatureScript, witness := a.signAuthorInput(index, false)
			input.FinalScriptSig, input.FinalScriptWitness = signatureScript, encodeWitness(witness)
		}
	}
	for index, owner := range a.outputs {
		packet.Outputs[index] = a.describeOwner(owner)
	}
	return packet
}

// falsifyInput changes a field of a random input.
func (a *psbtAuthor) falsifyInput(packet *psbt.Packet) {
	input := &packet.Inputs[a.IntN(len(packet.Inputs))]
	switch a.IntN(5) {
	case 0:
		input.WitnessUtxo.Value -= 1000
	case 1:
		input.WitnessUtxo.Value, input.NonWitnessUtxo = input.WitnessUtxo.Value-1000, nil
	case 2:
		input.WitnessUtxo.PkScript, input.NonWitnessUtxo = computeScript(nativeAddress), nil
	case 3:
		input.SighashType = drawElement(a.Rand, txscript.SigHashAll, txscript.SigHashNone, txscript.SigHashSingle,
			txscript.SigHashAll|txscript.SigHashAnyOneCanPay)
	default:
		input.FinalScriptSig = []byte{txscript.OP_TRUE}
	}
}
