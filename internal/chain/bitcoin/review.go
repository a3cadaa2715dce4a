package bitcoin

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
)

// Review describes what the signatures of a PSBT allow. They are invalid unless all of it is true.
type Review struct {
	// TransactionID covers the signature scripts of the finalized inputs.
	TransactionID string `json:"transaction_id"`
	// CanIDChange is set if another party can still add or replace a signature script.
	CanIDChange bool            `json:"transaction_id_can_change,omitempty"`
	Network     address.Network `json:"network"`
	Inputs      []Input         `json:"inputs"`
	Outputs     []Output        `json:"outputs"`
	// PaymentAmount sums the outputs that are not change.
	PaymentAmount Amount `json:"payment_satoshis"`
	Fee           Amount `json:"fee_satoshis"`
	// VirtualSize is that of the signed transaction, or 0 if another party signs an input.
	VirtualSize int `json:"virtual_size,omitempty"`
	// LockTime is 0 unless the sequence of an input enables it.
	LockTime uint32 `json:"lock_time"`
	// IsComplete is set if the transaction needs no further signature after those of the vault.
	IsComplete bool `json:"complete"`
	// Skipped is set only for a sweep that CreatePSBT has just returned.
	Skipped *SkippedOutputs `json:"skipped,omitempty"`

	hasOwnOutput bool
}

// Input is a spent output.
type Input struct {
	Outpoint string `json:"outpoint"`
	Amount   Amount `json:"satoshis"`
	Address  string `json:"address,omitempty"`
	// Path is empty unless the vault signs the input.
	Path string `json:"path,omitempty"`
	// RequestID is that of the record of the vault's signature, in hex. It is empty until the signing starts.
	RequestID string `json:"request_id,omitempty"`
	// RelativeLock is the input's sequence, if that delays the transaction (BIP 68).
	RelativeLock uint32 `json:"relative_lock,omitempty"`
}

// Output is a created output.
type Output struct {
	Amount Amount `json:"satoshis"`
	// Address is empty for a script that has none.
	Address string `json:"address,omitempty"`
	Script  string `json:"script"`
	// ChangePath is empty unless the vault's key alone can spend the output, from a path that wallets scan.
	ChangePath string `json:"change_path,omitempty"`
	// UnverifiedChangePath replaces ChangePath if that depends on an unverified chain code. The output is a payment then.
	UnverifiedChangePath string `json:"unverified_change_path,omitempty"`
}

// HasChange reports whether an output returns to the vault, also one that counts as a payment because of its path.
func (r *Review) HasChange() bool { return r.hasOwnOutput }

// InputRequest is a signature that a PSBT needs from the vault.
type InputRequest struct {
	Index   int
	Sighash []byte
	Path    bip32.Path
	// MerkleRoot is that of a Taproot output with scripts.
	MerkleRoot []byte

	publicKey   []byte
	sighashType txscript.SigHashType
}

// ReviewPSBT returns the description of p, and the signatures that the vault contributes. It refuses a PSBT whose
// fee or outputs could differ from that description.
func (w *Wallet) ReviewPSBT(p *PSBT) (*Review, []InputRequest, error) {
	review := &Review{Network: w.Network, LockTime: getLockTime(p.transaction), IsComplete: true, Skipped: p.skipped}
	finalized := p.transaction.Copy()
	spentOutputs := make(map[wire.OutPoint]*wire.TxOut)
	var requests []InputRequest
	var inputAmount Amount
	for index, input := range p.transaction.TxIn {
		spent, err := w.readSpentOutput(p, index)
		if err == nil {
			err = cmp.Or(addAmount(&inputAmount, spent.Value), checkInputScripts(p.inputs[index], spent.PkScript))
		}
		if err == nil && spentOutputs[input.PreviousOutPoint] != nil {
			err = errors.New("an earlier input spends the same output")
		}
		var request *InputRequest
		if err == nil {
			request, err = w.findInputRequest(p.inputs[index], spent.PkScript)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("input %d: %w", index, err)
		}
		spentOutputs[input.PreviousOutPoint] = spent
		described := Input{Outpoint: input.PreviousOutPoint.String(), Amount: Amount(spent.Value),
			Address: formatAddress(spent.PkScript, w.Network), RelativeLock: getRelativeLock(p.transaction, input)}
		if request != nil {
			request.Index, described.Path = index, request.Path.String()
			requests = append(requests, *request)
		} else if !copyFinalFields(finalized.TxIn[index], p.inputs[index]) {
			review.IsComplete = false
		}
		if !isOnlySignatureScript(finalized.TxIn[index].SignatureScript, spent.PkScript) {
			review.CanIDChange = true
		}
		review.Inputs = append(review.Inputs, described)
	}
	if len(requests) == 0 {
		return nil, nil, fmt.Errorf("none of the PSBT's unfinalized inputs belongs to the vault, whose descriptor is %s; "+
			"an input from a derived address needs its BIP 32 derivation", w.FormatDescriptor(ReceiveSuffix))
	}
	if err := w.reviewOutputs(p, requests, inputAmount, review); err != nil {
		return nil, nil, err
	}
	review.TransactionID = finalized.TxID()
	if len(requests) == len(p.inputs) {
		review.VirtualSize = w.estimateVirtualSize(p.transaction)
	}
	return review, requests, w.computeSighashes(p.transaction, spentOutputs, requests)
}

func getLockTime(transaction *wire.MsgTx) uint32 {
	if slices.ContainsFunc(transaction.TxIn, func(in *wire.TxIn) bool { return in.Sequence != wire.MaxTxInSequenceNum }) {
		return transaction.LockTime
	}
	return 0
}

func getRelativeLock(transaction *wire.MsgTx, input *wire.TxIn) uint32 {
	if uint32(transaction.Version) < 2 || input.Sequence&wire.SequenceLockTimeDisabled != 0 ||
		input.Sequence&wire.SequenceLockTimeMask == 0 {
		return 0
	}
	return input.Sequence
}

// readSpentOutput returns an output whose amount is proved, or is covered by every signature of the vault.
func (w *Wallet) readSpentOutput(p *PSBT, index int) (*wire.TxOut, error) {
	fields, outpoint := p.inputs[index], p.transaction.TxIn[index].PreviousOutPoint
	if outpoint.Hash == (chainhash.Hash{}) {
		return nil, errors.New("it spends no transaction")
	}
	var claimed *wire.TxOut
	if encoded, found := fields.findValue(inputWitnessUTXO); found {
		var err error
		if claimed, err = decodeOutput(encoded); err != nil {
			return nil, err
		}
	}
	encoded, hasPrevious := fields.findValue(inputPreviousTransaction)
	switch {
	case !hasPrevious && claimed == nil:
		return nil, errors.New("it has neither witness_utxo nor non_witness_utxo, so the fee is unknown")
	case !hasPrevious && w.IsECDSA && len(p.inputs) > 1:
		return nil, errors.New("it lacks its previous transaction (non_witness_utxo); a P2WPKH signature covers only " +
			"its own input's amount, so the fee could be higher than shown")
	case !hasPrevious:
		return claimed, nil
	}
	previous, err := decodeTransaction(encoded)
	switch {
	case err != nil:
		return nil, fmt.Errorf("non_witness_utxo: %w", err)
	case previous.TxHash() != outpoint.Hash || uint64(outpoint.Index) >= uint64(len(previous.TxOut)):
		return nil, fmt.Errorf("its non_witness_utxo does not create outpoint %s", outpoint)
	}
	proved := previous.TxOut[outpoint.Index]
	if claimed != nil && (claimed.Value != proved.Value || !bytes.Equal(claimed.PkScript, proved.PkScript)) {
		return nil, errors.New("its witness_utxo contradicts its non_witness_utxo")
	}
	return proved, nil
}

// findInputRequest returns nil for an input that is finalized, or is not the vault's.
func (w *Wallet) findInputRequest(fields fieldMap, script []byte) (*InputRequest, error) {
	merkleRoot, _ := fields.findValue(inputTaprootMerkleRoot)
	if w.IsECDSA {
		merkleRoot = nil
	}
	key, found := w.findKey(script, merkleRoot, fields, inputTypes)
	if !found || isFinalized(fields) {
		return nil, nil
	}
	value, hasType, err := fields.readUint32(inputSighashType)
	sighashType := txscript.SigHashType(value)
	if !hasType && w.IsECDSA {
		sighashType = txscript.SigHashAll
	}
	if err == nil && sighashType != txscript.SigHashAll && (w.IsECDSA || sighashType != txscript.SigHashDefault) {
		err = fmt.Errorf("its sighash type is %#02x, expected ALL or Taproot's DEFAULT; with another, the inputs or "+
			"outputs could change after the signature", value)
	}
	return &InputRequest{Path: key.path, MerkleRoot: merkleRoot, publicKey: key.publicKey, sighashType: sighashType}, err
}

func (w *Wallet) reviewOutputs(p *PSBT, requests []InputRequest, inputAmount Amount, review *Review) error {
	var outputAmount Amount
	var ownOutputs []ownOutput
	review.Outputs = make([]Output, len(p.outputs))
	for index, output := range p.transaction.TxOut {
		if err := addAmount(&outputAmount, output.Value); err != nil {
			return fmt.Errorf("output %d: %w", index, err)
		}
		review.Outputs[index] = Output{Amount: Amount(output.Value), Address: formatAddress(output.PkScript, w.Network),
			Script: hex.EncodeToString(output.PkScript)}
		// An output with a script tree is never change, since a script could let another party spend it.
		if key, found := w.findKey(output.PkScript, nil, p.outputs[index], outputTypes); found {
			ownOutputs = append(ownOutputs, ownOutput{&review.Outputs[index], key.path})
		}
	}
	if review.Fee = inputAmount - outputAmount; review.Fee < 0 {
		return fmt.Errorf("the outputs sum to %s, and the inputs to only %s", outputAmount, inputAmount)
	}
	review.hasOwnOutput = len(ownOutputs) > 0
	w.markChange(ownOutputs, requests, review.Inputs)
	for _, output := range review.Outputs {
		if output.ChangePath == "" {
			review.PaymentAmount += output.Amount
		}
	}
	return nil
}

func (w *Wallet) computeSighashes(
	transaction *wire.MsgTx, spentOutputs map[wire.OutPoint]*wire.TxOut, requests []InputRequest,
) (err error) {
	fetcher := txscript.NewMultiPrevOutFetcher(spentOutputs)
	hashes := txscript.NewTxSigHashes(transaction, fetcher)
	for offset := range requests {
		r := &requests[offset]
		if spent := spentOutputs[transaction.TxIn[r.Index].PreviousOutPoint]; w.IsECDSA {
			r.Sighash, err = txscript.CalcWitnessSigHash(spent.PkScript, hashes, r.sighashType, transaction, r.Index,
				spent.Value)
		} else {
			r.Sighash, err = txscript.CalcTaprootSignatureHash(hashes, r.sighashType, transaction, r.Index, fetcher)
		}
		if err != nil {
			return fmt.Errorf("input %d: %w", r.Index, err)
		}
	}
	return nil
}

// estimateVirtualSize assumes that the vault signs all inputs of an unsigned transaction.
func (w *Wallet) estimateVirtualSize(transaction *wire.MsgTx) int {
	const scaleFactor, markerSize, taprootWitnessSize, ecdsaWitnessSize = 4, 2, 66, 108
	witnessSize := taprootWitnessSize
	if w.IsECDSA {
		witnessSize = ecdsaWitnessSize
	}
	return transaction.SerializeSizeStripped() + (markerSize+witnessSize*len(transaction.TxIn)+scaleFactor-1)/scaleFactor
}
