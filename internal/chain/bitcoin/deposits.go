package bitcoin

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
)

// maxEmbeddedSize leaves room in MaxPSBTSize for all other fields.
const maxEmbeddedSize = MaxPSBTSize - 2<<20

// SkippedOutputs lists the deposits' unspent outputs that have the vault's kind of script, and none of the searched
// addresses. They are other parties', or the vault's at other paths.
type SkippedOutputs struct {
	// ScannedCount is the first index i for which m/0/i and m/1/i were not searched.
	ScannedCount uint32  `json:"scanned_count"`
	Amount       Amount  `json:"satoshis"`
	Outputs      []Input `json:"outputs"`
}

// depositSet holds distinct transactions that do not conflict.
type depositSet struct {
	transactions []*wire.MsgTx
	// ids[i] is the ID of transactions[i].
	ids               []chainhash.Hash
	spenderByOutpoint map[wire.OutPoint]chainhash.Hash
	isPaidScript      map[string]bool
}

func decodeDeposits(deposits [][]byte) (*depositSet, error) {
	set := &depositSet{spenderByOutpoint: make(map[wire.OutPoint]chainhash.Hash), isPaidScript: make(map[string]bool)}
	isListed := make(map[chainhash.Hash]bool)
	for index, encoded := range deposits {
		deposit, err := decodeTransaction(encoded)
		if err != nil {
			return nil, fmt.Errorf("deposit %d: %w", index+1, err)
		}
		id := deposit.TxHash()
		if isListed[id] {
			continue
		}
		isListed[id], set.transactions, set.ids = true, append(set.transactions, deposit), append(set.ids, id)
		for _, input := range deposit.TxIn {
			outpoint := input.PreviousOutPoint
			if other, isSpent := set.spenderByOutpoint[outpoint]; isSpent && outpoint.Hash != (chainhash.Hash{}) {
				return nil, fmt.Errorf("transactions %s and %s both spend %s, so only one can confirm; remove the one that "+
					"was replaced, and every transaction that spends from it", other, id, outpoint)
			}
			set.spenderByOutpoint[outpoint], input.Witness = id, nil
		}
		for _, output := range deposit.TxOut {
			set.isPaidScript[string(output.PkScript)] = true
		}
	}
	return set, nil
}

// addDeposits adds an input for each unspent output of the vault, and returns their amount.
func (w *Wallet) addDeposits(
	ctx context.Context, p *PSBT, deposits [][]byte, scanCount uint32,
) (sum Amount, skipped *SkippedOutputs, _ error) {
	set, err := decodeDeposits(deposits)
	if err != nil {
		return 0, nil, err
	}
	keyByScript, scannedCount, err := w.scanKeys(ctx, set.isPaidScript, scanCount)
	if err != nil {
		return 0, nil, err
	}
	// A transaction concerns the vault if it pays the vault, or spends an output of the vault.
	skipped, concernsVault, embeddedSize := &SkippedOutputs{ScannedCount: scannedCount}, map[chainhash.Hash]bool{}, 0
	for position, deposit := range set.transactions {
		for index, output := range deposit.TxOut {
			outpoint := wire.OutPoint{Hash: set.ids[position], Index: uint32(index)}
			key, isOwn := keyByScript[string(output.PkScript)]
			switch spender, isSpent := set.spenderByOutpoint[outpoint]; {
			case isOwn && isSpent:
				concernsVault[outpoint.Hash], concernsVault[spender] = true, true
			case isOwn:
				concernsVault[outpoint.Hash], err = true, addAmount(&sum, output.Value)
				embeddedSize += w.addInput(p, outpoint, deposit, key)
			case !isSpent && w.hasScriptType(output.PkScript):
				if addAmount(&skipped.Amount, output.Value) != nil { // Unlisted transactions may have spent them.
					skipped.Amount = maxAmount
				}
				skipped.Outputs = append(skipped.Outputs, Input{Outpoint: outpoint.String(), Amount: Amount(output.Value),
					Address: formatAddress(output.PkScript, w.Network)})
			}
			switch {
			case err != nil:
				return 0, nil, fmt.Errorf("deposit %s: %w", outpoint, err)
			case len(p.inputs) > MaxInputCount:
				return 0, nil, fmt.Errorf("the deposits have more than %d outputs of the vault; split them", MaxInputCount)
			case embeddedSize > maxEmbeddedSize:
				return 0, nil, fmt.Errorf("the inputs' previous transactions exceed %d bytes; split the deposits",
					maxEmbeddedSize)
			}
		}
	}
	if position := slices.IndexFunc(set.ids, func(id chainhash.Hash) bool { return !concernsVault[id] }); position >= 0 {
		return 0, nil, fmt.Errorf("transaction %s pays neither the vault's own address nor m/0/i or m/1/i for i below %d, "+
			"and spends no listed output at those; raise the scan count, or remove it", set.ids[position], scannedCount)
	}
	return sum, skipped, nil
}

// addInput returns the size of the previous transaction that it embeds, or 0.
func (w *Wallet) addInput(p *PSBT, outpoint wire.OutPoint, deposit *wire.MsgTx, key walletKey) (embeddedSize int) {
	var fields fieldMap
	if w.IsECDSA {
		encoded := encodeTransaction(deposit)
		fields.setValue(inputPreviousTransaction, nil, encoded)
		embeddedSize = len(encoded)
	}
	fields.setValue(inputWitnessUTXO, nil, encodeOutput(deposit.TxOut[outpoint.Index]))
	w.addDerivation(&fields, inputTypes, key)
	p.inputs = append(p.inputs, fields)
	p.transaction.AddTxIn(&wire.TxIn{PreviousOutPoint: outpoint, Sequence: wire.MaxTxInSequenceNum - 2})
	return embeddedSize
}

// scanKeys returns those keys whose scripts are in isPaid: the vault's own, and those of both branches below
// scannedCount, which is scanCount beyond the highest paid index.
func (w *Wallet) scanKeys(
	ctx context.Context, isPaid map[string]bool, scanCount uint32,
) (keyByScript map[string]walletKey, scannedCount uint32, err error) {
	var mutex sync.Mutex
	keyByScript, requiredCount := make(map[string]walletKey), scanCount
	visitPath := func(path bip32.Path) error {
		key, err := w.deriveKey(path, nil)
		if isPaid[string(key.script)] {
			mutex.Lock()
			defer mutex.Unlock()
			keyByScript[string(key.script)] = key
			if len(path) > 0 {
				requiredCount = max(requiredCount, min(path[1]+scanCount, bip32.MaxIndex)+1)
			}
		}
		return err
	}
	for err = visitPath(nil); err == nil && scannedCount < requiredCount; {
		var workers errgroup.Group
		start, end, workerCount := 2*uint64(scannedCount), 2*uint64(requiredCount), uint64(runtime.GOMAXPROCS(0))
		for offset := range workerCount {
			workers.Go(func() (err error) {
				for position := start + offset; position < end && err == nil; position += workerCount {
					err = cmp.Or(ctx.Err(), visitPath(bip32.Path{uint32(position % 2), uint32(position / 2)}))
				}
				return err
			})
		}
		scannedCount, err = uint32(end/2), workers.Wait()
	}
	return keyByScript, scannedCount, err
}
