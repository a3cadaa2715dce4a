package bitcoin

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// A PSBT of version 2 (BIP 370) spreads the unsigned transaction over its fields.

func (m fieldMap) readUint32(keyType byte) (value uint32, found bool, err error) {
	encoded, found := m.findValue(keyType)
	if !found {
		return 0, false, nil
	} else if len(encoded) != 4 {
		return 0, true, fmt.Errorf("field %#02x has %d bytes, expected 4", keyType, len(encoded))
	}
	return binary.LittleEndian.Uint32(encoded), true, nil
}

func (p *PSBT) readCounts() (inputCount, outputCount uint64, err error) {
	var counts [2]uint64
	for index, keyType := range []byte{globalInputCount, globalOutputCount} {
		encoded, _ := p.global.findValue(keyType)
		reader := bytes.NewReader(encoded)
		if counts[index], err = wire.ReadVarInt(reader, 0); err != nil || reader.Len() > 0 {
			return 0, 0, errors.New("its count of inputs or outputs is missing or malformed")
		}
	}
	return counts[0], counts[1], nil
}

func (p *PSBT) buildTransaction() (*wire.MsgTx, error) {
	version, found, err := p.global.readUint32(globalTransactionVersion)
	if err != nil || !found {
		return nil, errors.New("its transaction version is missing or malformed")
	}
	transaction := wire.NewMsgTx(int32(version))
	for index, input := range p.inputs {
		previousID, _ := input.findValue(inputPreviousID)
		outputIndex, hasIndex, indexErr := input.readUint32(inputOutputIndex)
		sequence, hasSequence, err := input.readUint32(inputSequence)
		if cmp.Or(indexErr, err) != nil || !hasIndex || len(previousID) != chainhash.HashSize {
			return nil, fmt.Errorf("input %d: its outpoint or sequence is missing or malformed", index)
		} else if !hasSequence {
			sequence = wire.MaxTxInSequenceNum
		}
		transaction.AddTxIn(&wire.TxIn{Sequence: sequence,
			PreviousOutPoint: wire.OutPoint{Hash: chainhash.Hash(previousID), Index: outputIndex}})
	}
	for index, output := range p.outputs {
		amount, _ := output.findValue(outputAmount)
		script, hasScript := output.findValue(outputScript)
		if len(amount) != 8 || !hasScript {
			return nil, fmt.Errorf("output %d: its amount or script is missing or malformed", index)
		}
		transaction.AddTxOut(wire.NewTxOut(int64(binary.LittleEndian.Uint64(amount)), script))
	}
	transaction.LockTime, err = p.selectLockTime()
	return transaction, err
}

// selectLockTime returns the highest required lock time of the kind that all inputs allow. It prefers a height.
func (p *PSBT) selectLockTime() (uint32, error) {
	var maxHeight, maxTime uint32
	allowsHeight, allowsTime := true, true
	for index, input := range p.inputs {
		height, hasHeight, heightErr := input.readUint32(inputRequiredHeight)
		time, hasTime, err := input.readUint32(inputRequiredTime)
		if cmp.Or(heightErr, err) != nil || hasHeight && (height == 0 || height >= txscript.LockTimeThreshold) ||
			hasTime && time < txscript.LockTimeThreshold {
			return 0, fmt.Errorf("input %d: its required lock time is malformed", index)
		}
		if hasHeight || hasTime {
			allowsHeight, allowsTime = allowsHeight && hasHeight, allowsTime && hasTime
			maxHeight, maxTime = max(maxHeight, height), max(maxTime, time)
		}
	}
	switch {
	case maxHeight == 0 && maxTime == 0:
		fallback, _, err := p.global.readUint32(globalFallbackLockTime)
		return fallback, err
	case allowsHeight:
		return maxHeight, nil
	case allowsTime:
		return maxTime, nil
	}
	return 0, errors.New("its inputs require both a lock height and a lock time")
}

// forbidModifications notes that a signature covers all inputs and outputs.
func (p *PSBT) forbidModifications() {
	const inputsAndOutputsMask = 0b11
	if flags, _ := p.global.findValue(globalModifiableFlags); len(flags) == 1 {
		p.global.setValue(globalModifiableFlags, nil, []byte{flags[0] &^ inputsAndOutputsMask})
	}
}
