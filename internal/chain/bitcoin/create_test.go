package bitcoin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// newSweep returns a withdrawal of everything in transactions.
func (f *fixture) newSweep(transactions ...*wire.MsgTx) *Withdrawal {
	withdrawal := f.newWithdrawal()
	withdrawal.Deposits, withdrawal.Payments = nil, []Payment{{Address: recipient, TakesRemainder: true}}
	for _, transaction := range transactions {
		withdrawal.Deposits = append(withdrawal.Deposits, encodeTransaction(transaction))
	}
	return withdrawal
}

// newCoinbase returns a transaction that pays one bitcoin to each path.
func (f *fixture) newCoinbase(paths ...bip32.Path) *wire.MsgTx {
	transaction := &wire.MsgTx{TxIn: []*wire.TxIn{{PreviousOutPoint: wire.OutPoint{Index: wire.MaxPrevOutIndex}}}}
	for _, path := range paths {
		transaction.AddTxOut(wire.NewTxOut(satoshisPerBitcoin, protocoltest.Require(f.deriveKey(path, nil)).script))
	}
	return transaction
}

func TestWithdrawalWithoutChangeMarksItsInputsAsSpent(t *testing.T) {
	f := newFixture(t, false, bip32.Path{0, 0})
	sweep, second := protocoltest.Require(f.CreatePSBT(t.Context(), f.newSweep(f.deposit))), f.newCoinbase(nil)
	p, err := f.CreatePSBT(t.Context(), f.newSweep(sweep.transaction, f.deposit, second))
	if err != nil || len(p.inputs) != 1 || p.transaction.TxIn[0].PreviousOutPoint.Hash != second.TxHash() {
		t.Errorf("the PSBT is %v (%v), expected one that spends only the second deposit", p, err)
	}
	_, err = f.CreatePSBT(t.Context(), f.newSweep(f.deposit, sweep.transaction))
	requireError(t, "everything is spent", err, "the deposits hold 0.00000000 BTC")
}

func TestConflictingTransactionsAreRefused(t *testing.T) {
	f := newFixture(t, false, bip32.Path{0, 0})
	original, replacement := f.psbt.transaction, f.psbt.transaction.Copy()
	replacement.TxOut[1].Value -= 1000
	_, err := f.CreatePSBT(t.Context(), f.newSweep(f.deposit, original, replacement))
	requireError(t, "replacement", err, fmt.Sprintf("transactions %s and %s both spend", original.TxID(),
		replacement.TxID()))
	p, err := f.CreatePSBT(t.Context(),
		f.newSweep(f.deposit, replacement, replacement, f.newCoinbase(nil), f.newCoinbase(bip32.Path{0, 1})))
	if err != nil || len(p.inputs) != 3 {
		t.Errorf("the PSBT is %v (%v), expected one that spends the change and two coinbase outputs", p, err)
	}
}

func TestSweepScansBeyondTheLastPaidIndexAndNamesWhatItSkips(t *testing.T) {
	f := newFixture(t, false, nil)
	deposit := f.newCoinbase(bip32.Path{0, 7}, bip32.Path{0, 15}, bip32.Path{1, 23}, bip32.Path{0, 32})
	review, _, err := f.ReviewPSBT(protocoltest.Require(f.CreatePSBT(t.Context(), f.newSweep(deposit))))
	if err != nil || len(review.Inputs) != 3 || !strings.Contains(review.String(), "1.00000000 BTC  in 1 of the") ||
		!strings.Contains(review.String(), "for i below 32") {
		t.Errorf("the review is\n%s(%v), expected 3 inputs and 1 skipped output", review, err)
	}
}

func TestFeeRateThatNoNodeRelaysIsRefused(t *testing.T) {
	f := newFixture(t, false, nil)
	withdrawal := f.newWithdrawal()
	withdrawal.FeeRate = 0.00005
	_, err := f.CreatePSBT(t.Context(), withdrawal)
	requireError(t, "bitcoins per 1,000 bytes", err, "the fee rate is 0.00005 sat/vB, expected 0.1 to")
	withdrawal.FeeRate = 0.1
	protocoltest.Require(f.CreatePSBT(t.Context(), withdrawal))
}

// A depositor's large change recurs in each of its transactions, since the file lacks those that spend it.
func TestOtherPartiesAmountsPreventNoWithdrawal(t *testing.T) {
	f := newFixture(t, false, nil)
	deposit := f.newCoinbase(nil, bip32.Path{2, 0}, bip32.Path{2, 1})
	deposit.TxOut[1].Value, deposit.TxOut[2].Value = maxAmount, maxAmount
	if p, err := f.CreatePSBT(t.Context(), f.newSweep(deposit)); err != nil || len(p.skipped.Outputs) != 2 {
		t.Errorf("the PSBT is %v (%v), expected one with two skipped outputs", p, err)
	}
}
