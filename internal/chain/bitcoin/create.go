package bitcoin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
)

const (
	// DefaultScanCount is the default of Withdrawal.ScanCount.
	DefaultScanCount = 1000
	// dustLimit is the smallest amount that nodes relay to every kind of address.
	dustLimit Amount = 546
	// maxVirtualSize is that of the largest transaction that nodes relay.
	maxVirtualSize = 100_000
	maxFeeRate     = 100_000
	// maxEmbeddedSize leaves room in MaxPSBTSize for all other fields.
	maxEmbeddedSize = MaxPSBTSize - 2<<20
)

// Payment is an output of a Withdrawal.
type Payment struct {
	Address string `json:"address"`
	Amount  Amount `json:"satoshis"`
	// TakesRemainder pays all that the other payments and the fee leave, instead of Amount. There is no change then.
	TakesRemainder bool `json:"takes_remainder,omitempty"`
}

// Withdrawal describes a transaction to create.
type Withdrawal struct {
	// Deposits holds raw transactions. The withdrawal spends all of their outputs that belong to the vault, except those
	// that one of them spends.
	Deposits [][]byte
	Payments []Payment
	// FeeRate is in satoshis per virtual byte.
	FeeRate float64
	// ChangeIndex selects the change address, m/1/ChangeIndex. It is below ScanCount.
	ChangeIndex uint32
	// ScanCount bounds the index i of the addresses m/0/i and m/1/i at which deposits are found.
	ScanCount uint32
}

// CreatePSBT returns the unsigned withdrawal, which allows a replacement with a higher fee (BIP 125).
func (w *Wallet) CreatePSBT(ctx context.Context, withdrawal *Withdrawal) (*PSBT, error) {
	if rate := withdrawal.FeeRate; !(rate > 0 && rate <= maxFeeRate) {
		return nil, fmt.Errorf("the fee rate is %v sat/vB, expected more than 0 and at most %d", rate, maxFeeRate)
	}
	p := &PSBT{transaction: wire.NewMsgTx(2)}
	paymentAmount, remainder, err := w.addPayments(p, withdrawal.Payments)
	if err != nil {
		return nil, err
	}
	inputAmount, err := w.addDeposits(ctx, p, withdrawal)
	if err != nil {
		return nil, err
	}
	hasChange := remainder == nil
	if scanCount := cmp.Or(withdrawal.ScanCount, DefaultScanCount); hasChange && withdrawal.ChangeIndex >= scanCount {
		return nil, fmt.Errorf("the change index is %d, expected less than the scan count, %d, or no later withdrawal "+
			"finds the change", withdrawal.ChangeIndex, scanCount)
	}
	if hasChange {
		key, err := w.deriveKey(bip32.Path{ChangeBranch, withdrawal.ChangeIndex}, nil)
		if err != nil {
			return nil, err
		}
		remainder = p.addOutput(0, key.script)
		w.addDerivation(&p.outputs[len(p.outputs)-1], outputTypes, key)
	}
	computeFee := func() Amount {
		return Amount(math.Ceil(withdrawal.FeeRate * float64(w.estimateVirtualSize(p.transaction))))
	}
	remainder.Value = int64(inputAmount - paymentAmount - computeFee())
	isDust := Amount(remainder.Value) < dustLimit
	if isDust && hasChange { // The fee takes it.
		p.transaction.TxOut, p.outputs = p.transaction.TxOut[:len(p.outputs)-1], p.outputs[:len(p.outputs)-1]
	}
	switch size := w.estimateVirtualSize(p.transaction); {
	case inputAmount < paymentAmount+computeFee() || isDust && !hasChange:
		return nil, fmt.Errorf("the deposits hold %s, too little for payments of %s and a fee of %s", inputAmount,
			paymentAmount, computeFee())
	case size > maxVirtualSize:
		return nil, fmt.Errorf("the transaction has %d virtual bytes, and nodes relay at most %d; split it", size,
			maxVirtualSize)
	}
	p.global.setValue(globalUnsignedTransaction, nil, encodeTransaction(p.transaction))
	return p, nil
}

func (p *PSBT) addOutput(amount Amount, script []byte) *wire.TxOut {
	output := wire.NewTxOut(int64(amount), script)
	p.transaction.AddTxOut(output)
	p.outputs = append(p.outputs, nil)
	return output
}

// addPayments returns the sum of the fixed amounts, and the output that takes the remainder, if there is one.
func (w *Wallet) addPayments(p *PSBT, payments []Payment) (sum Amount, remainder *wire.TxOut, _ error) {
	if len(payments) == 0 || len(payments) >= MaxOutputCount {
		return 0, nil, fmt.Errorf("the withdrawal has %d payments, expected 1 to %d", len(payments), MaxOutputCount-1)
	}
	for _, payment := range payments {
		script, err := parseAddress(payment.Address, w.Network)
		switch {
		case err != nil:
		case payment.TakesRemainder && (remainder != nil || payment.Amount != 0):
			err = errors.New("only one payment can take the remainder, and that has no amount")
		case payment.TakesRemainder:
			remainder = p.addOutput(0, script)
		case payment.Amount < dustLimit:
			err = fmt.Errorf("the payment to %s is below the dust limit of %s", payment.Address, dustLimit)
		default:
			p.addOutput(payment.Amount, script)
			err = addAmount(&sum, int64(payment.Amount))
		}
		if err != nil {
			return 0, nil, err
		}
	}
	return sum, remainder, nil
}

func (w *Wallet) addDeposits(ctx context.Context, p *PSBT, withdrawal *Withdrawal) (sum Amount, _ error) {
	deposits, isSpent := make([]*wire.MsgTx, len(withdrawal.Deposits)), make(map[wire.OutPoint]bool)
	isPaid := make(map[string]bool)
	for index, encoded := range withdrawal.Deposits {
		deposit, err := decodeTransaction(encoded)
		if err != nil {
			return 0, fmt.Errorf("deposit %d: %w", index+1, err)
		}
		for _, input := range deposit.TxIn {
			isSpent[input.PreviousOutPoint], input.Witness = true, nil
		}
		for _, output := range deposit.TxOut {
			isPaid[string(output.PkScript)] = true
		}
		deposits[index] = deposit
	}
	scanCount := cmp.Or(withdrawal.ScanCount, DefaultScanCount)
	keyByScript, err := w.scanKeys(ctx, isPaid, scanCount)
	if err != nil {
		return 0, err
	}
	embeddedSize := 0
	for _, deposit := range deposits {
		id, hasOwnOutput := deposit.TxHash(), false
		for index, output := range deposit.TxOut {
			outpoint := wire.OutPoint{Hash: id, Index: uint32(index)}
			key, isOwn := keyByScript[string(output.PkScript)]
			if hasOwnOutput = hasOwnOutput || isOwn; !isOwn || isSpent[outpoint] {
				continue
			}
			if len(p.inputs) == MaxInputCount {
				return 0, fmt.Errorf("the deposits have more than %d outputs of the vault; split them", MaxInputCount)
			} else if err := addAmount(&sum, output.Value); err != nil {
				return 0, fmt.Errorf("deposit %s: %w", outpoint, err)
			}
			isSpent[outpoint] = true // A deposit may be listed twice.
			w.addInput(p, outpoint, deposit, key)
			if w.IsECDSA {
				if embeddedSize += deposit.SerializeSize(); embeddedSize > maxEmbeddedSize {
					return 0, fmt.Errorf("the inputs' previous transactions exceed %d bytes; split the deposits", maxEmbeddedSize)
				}
			}
		}
		if !hasOwnOutput {
			return 0, fmt.Errorf("transaction %s pays neither the vault's own address nor m/0/i or m/1/i for i below %d; "+
				"remove it, or raise the scan count", id, scanCount)
		}
	}
	return sum, nil
}

func (w *Wallet) addInput(p *PSBT, outpoint wire.OutPoint, deposit *wire.MsgTx, key walletKey) {
	var fields fieldMap
	if w.IsECDSA {
		fields.setValue(inputPreviousTransaction, nil, encodeTransaction(deposit))
	}
	fields.setValue(inputWitnessUTXO, nil, encodeOutput(deposit.TxOut[outpoint.Index]))
	w.addDerivation(&fields, inputTypes, key)
	p.inputs = append(p.inputs, fields)
	p.transaction.AddTxIn(&wire.TxIn{PreviousOutPoint: outpoint, Sequence: wire.MaxTxInSequenceNum - 2})
}

// scanKeys returns those keys whose scripts are in isPaid: the vault's own, and scanCount of each branch.
func (w *Wallet) scanKeys(ctx context.Context, isPaid map[string]bool, scanCount uint32) (map[string]walletKey, error) {
	var mutex sync.Mutex
	keyByScript := make(map[string]walletKey)
	visitPath := func(path bip32.Path) error {
		key, err := w.deriveKey(slices.Clone(path), nil)
		if isPaid[string(key.script)] {
			mutex.Lock()
			defer mutex.Unlock()
			keyByScript[string(key.script)] = key
		}
		return err
	}
	var workers errgroup.Group
	workerCount := uint64(runtime.GOMAXPROCS(0))
	for first := range workerCount {
		workers.Go(func() (err error) {
			for position := first; position < 2*uint64(scanCount) && err == nil; position += workerCount {
				err = cmp.Or(ctx.Err(), visitPath(bip32.Path{uint32(position % 2), uint32(position / 2)}))
			}
			return err
		})
	}
	return keyByScript, cmp.Or(workers.Wait(), visitPath(nil))
}
