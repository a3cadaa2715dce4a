package bitcoin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
)

const (
	// DefaultScanCount is the default of Withdrawal.ScanCount.
	DefaultScanCount = 1000
	// dustLimit is the smallest amount that nodes relay to every kind of address.
	dustLimit Amount = 546
	// maxVirtualSize is that of the largest transaction that nodes relay.
	maxVirtualSize = 100_000
	// minFeeRate is the lowest rate that nodes relay by default. It also refuses a rate in bitcoins per 1,000 bytes.
	minFeeRate = 0.1
	maxFeeRate = 100_000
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
	// Deposits holds raw transactions, earlier withdrawals included. The withdrawal spends all of their outputs that
	// belong to the vault, except those that one of them spends. No two of them may spend the same output.
	Deposits [][]byte
	Payments []Payment
	// FeeRate is in satoshis per virtual byte.
	FeeRate float64
	// ChangeIndex selects the change address, m/1/ChangeIndex. It is below ScanCount.
	ChangeIndex uint32
	// ScanCount ends the search for deposits at m/0/i and m/1/i, after this many consecutive unpaid values of i.
	ScanCount uint32
}

// CreatePSBT returns the unsigned withdrawal, which allows a replacement with a higher fee (BIP 125).
func (w *Wallet) CreatePSBT(ctx context.Context, withdrawal *Withdrawal) (*PSBT, error) {
	if rate := withdrawal.FeeRate; !(rate >= minFeeRate && rate <= maxFeeRate) {
		return nil, fmt.Errorf("the fee rate is %.30s sat/vB, expected %v to %d; multiply a rate in BTC/kvB by 100000",
			strconv.FormatFloat(rate, 'f', -1, 64), minFeeRate, maxFeeRate)
	}
	p := &PSBT{transaction: wire.NewMsgTx(2)}
	paymentAmount, remainder, err := w.addPayments(p, withdrawal.Payments)
	if err != nil {
		return nil, err
	}
	hasChange, scanCount := remainder == nil, cmp.Or(withdrawal.ScanCount, DefaultScanCount)
	if scanCount > bip32.MaxIndex {
		return nil, fmt.Errorf("the scan count is %d, expected at most %d", scanCount, bip32.MaxIndex)
	} else if hasChange && withdrawal.ChangeIndex >= scanCount {
		return nil, fmt.Errorf("the change index is %d, expected less than the scan count, %d, or no later withdrawal "+
			"finds the change", withdrawal.ChangeIndex, scanCount)
	}
	inputAmount, skipped, err := w.addDeposits(ctx, p, withdrawal.Deposits, scanCount)
	if err != nil {
		return nil, err
	}
	if hasChange {
		key, err := w.deriveKey(bip32.Path{ChangeBranch, withdrawal.ChangeIndex}, nil)
		if err != nil {
			return nil, err
		}
		remainder = p.addOutput(0, key.script)
		w.addDerivation(&p.outputs[len(p.outputs)-1], outputTypes, key)
	} else if len(skipped.Outputs) > 0 {
		p.skipped = skipped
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
