package bitcoin

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// AddSignatures stores signatures[i], which has 64 bytes, in the input of requests[i]. It returns the transaction for
// broadcasting, or nil unless all other inputs are finalized.
func (w *Wallet) AddSignatures(p *PSBT, requests []InputRequest, signatures [][]byte) []byte {
	transaction := p.transaction.Copy()
	for offset, request := range requests {
		fields, input := &p.inputs[request.Index], transaction.TxIn[request.Index]
		signature := bytes.Clone(signatures[offset])
		if w.IsECDSA {
			var r, s btcec.ModNScalar
			r.SetByteSlice(signature[:32])
			s.SetByteSlice(signature[32:])
			signature = ecdsa.NewSignature(&r, &s).Serialize()
		}
		if request.sighashType != txscript.SigHashDefault {
			signature = append(signature, byte(request.sighashType))
		}
		if w.IsECDSA {
			fields.setValue(inputPartialSignature, request.publicKey, signature)
			input.Witness = wire.TxWitness{signature, request.publicKey}
		} else {
			fields.setValue(inputTaprootSignature, nil, signature)
			input.Witness = wire.TxWitness{signature}
		}
	}
	p.forbidModifications()
	for index, input := range transaction.TxIn {
		if input.Witness == nil && !copyFinalFields(input, p.inputs[index]) {
			return nil
		}
	}
	return encodeTransaction(transaction)
}

func isFinalized(fields fieldMap) bool {
	_, hasScript := fields.findValue(inputFinalScript)
	_, hasWitness := fields.findValue(inputFinalWitness)
	return hasScript || hasWitness
}

// copyFinalFields reports whether fields hold a signature script or a witness for input.
func copyFinalFields(input *wire.TxIn, fields fieldMap) bool {
	input.SignatureScript, _ = fields.findValue(inputFinalScript)
	if encoded, hasWitness := fields.findValue(inputFinalWitness); hasWitness {
		input.Witness, _ = decodeWitness(encoded) // ParsePSBT has checked it.
	}
	return isFinalized(fields)
}

func decodeWitness(encoded []byte) (witness wire.TxWitness, isValid bool) {
	const maxItemCount = 1003 // The largest stack, a script, a control block and an annex.
	reader := bytes.NewBuffer(encoded)
	itemCount, err := wire.ReadVarInt(reader, 0)
	for err == nil && uint64(len(witness)) < min(itemCount, maxItemCount) {
		var item []byte
		item, err = readBytes(reader)
		witness = append(witness, item)
	}
	return witness, err == nil && reader.Len() == 0 && itemCount <= maxItemCount
}

func decodeOutput(encoded []byte) (*wire.TxOut, error) {
	reader := bytes.NewBuffer(encoded)
	amount := reader.Next(8)
	script, err := readBytes(reader)
	if err != nil || reader.Len() > 0 {
		return nil, errors.New("its witness_utxo is malformed")
	}
	return wire.NewTxOut(int64(binary.LittleEndian.Uint64(amount)), script), nil
}

func encodeOutput(output *wire.TxOut) []byte {
	encoded := bytes.NewBuffer(binary.LittleEndian.AppendUint64(nil, uint64(output.Value)))
	writeBytes(encoded, output.PkScript)
	return encoded.Bytes()
}
