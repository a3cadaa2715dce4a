package chains

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/psbt/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/internal/chain/bitcoin"
	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
)

var reviewSeedCount = flag.Uint64("review-seeds", 300, "the number of seeds in TestReviewDescribesWhatBtcdConfirms")

// signWithVaultKey reviews packet, and stores each signature's witness in signed.
func (a *psbtAuthor) signWithVaultKey(packet *psbt.Packet, signed *wire.MsgTx) (*bitcoin.Review, error) {
	wallet := &bitcoin.Wallet{IsECDSA: a.isECDSA, Network: address.Regtest,
		Key: require(bip32.ParseExtendedKey(require(a.vaultKey.Neuter()).String()))}
	parsed, err := bitcoin.ParsePSBT([]byte(require(packet.B64Encode())))
	if err != nil {
		return nil, err
	}
	review, requests, err := wallet.ReviewPSBT(parsed)
	if err != nil {
		return nil, err
	}
	var signatures [][]byte
	for _, request := range requests {
		key := require(deriveKey(a.vaultKey, request.Path).ECPrivKey())
		if a.isECDSA {
			signatures = append(signatures, ecdsa.SignCompact(key, request.Sighash, true)[1:])
		} else {
			key = txscript.TweakTaprootPrivKey(*key, request.MerkleRoot)
			signatures = append(signatures, require(schnorr.Sign(key, request.Sighash)).Serialize())
		}
	}
	wallet.AddSignatures(parsed, requests, signatures)
	inputs := require(psbt.NewFromRawBytes(bytes.NewReader(parsed.Encode()), false)).Inputs
	for _, request := range requests {
		input := inputs[request.Index]
		if signed.TxIn[request.Index].Witness = (wire.TxWitness{input.TaprootKeySpendSig}); a.isECDSA {
			signed.TxIn[request.Index].Witness = wire.TxWitness{input.PartialSigs[0].Signature, input.PartialSigs[0].PubKey}
		}
	}
	return review, nil
}

// isDelayed reports whether review says that the transaction cannot be in the block after height, which has its inputs.
func isDelayed(review *bitcoin.Review, height uint32) bool {
	for _, input := range review.Inputs {
		if input.RelativeLock > 1 {
			return true
		}
	}
	return review.LockTime > height
}

// compareReview checks each statement of review against a transaction that node has confirmed.
func (a *psbtAuthor) compareReview(t *testing.T, node regtestNode, signed *wire.MsgTx, review *bitcoin.Review) {
	confirmed := require(node.Client.GetRawTransactionVerbose(new(signed.TxHash())))
	var fee, payment, distantChange, distantInputs bitcoin.Amount
	for index, owner := range a.inputs {
		amount := bitcoin.Amount(a.deposit.TxOut[index].Value)
		if fee += amount; owner.isVault && len(owner.path) == 2 && owner.path[1] >= distantIndex {
			distantInputs += amount
		}
		if shown := review.Inputs[index]; shown.Amount != amount || shown.Address != owner.address {
			t.Errorf("input %d spends %s from %s, and is shown as %+v", index, amount, owner.address, shown)
		}
	}
	for index, output := range confirmed.Vout {
		amount, owner, shown := bitcoin.Amount(require(btcutil.NewAmount(output.Value))), a.outputs[index],
			review.Outputs[index]
		if fee -= amount; shown.Amount != amount || shown.Address != output.ScriptPubKey.Address ||
			shown.Script != output.ScriptPubKey.Hex {
			t.Errorf("output %d is %+v, and is shown as %+v", index, output, shown)
		}
		isScanned := owner.isVault && owner.merkleRoot == nil &&
			(owner.path == nil || len(owner.path) == 2 && owner.path[0] < 2)
		isChange, isDistant := shown.ChangePath != "", len(owner.path) == 2 && owner.path[1] >= distantIndex
		if isChange && (!isScanned || shown.ChangePath != bip32.Path(owner.path).String()) ||
			!isChange && isScanned && !isDistant {
			t.Errorf("output %d belongs to %+v, and has change path %q", index, owner, shown.ChangePath)
		} else if !isChange {
			payment += amount
		} else if isDistant {
			distantChange += amount
		}
	}
	if review.Fee != fee || review.PaymentAmount != payment || distantChange > distantInputs ||
		!review.CanIDChange && review.TransactionID != confirmed.Txid {
		t.Errorf("transaction %s has a fee of %s, payments of %s, and distant change of %s from %s; its review is\n%s",
			confirmed.Txid, fee, payment, distantChange, distantInputs, review)
	}
}

// runReviewSeed returns the kind of its outcome.
func runReviewSeed(t *testing.T, node regtestNode, seed uint64) string {
	a := &psbtAuthor{Rand: rand.New(rand.NewPCG(seed, 0)), isECDSA: seed%2 == 1,
		vaultKey: require(hdkeychain.NewMaster(fmt.Appendf(nil, "%032d", seed), regtestParameters))}
	a.inputs = append(a.drawOwners(a.IntN(5), nativeAddress, nestedAddress, legacyAddress), a.drawVaultOwner())
	var outputs []*wire.TxOut
	for _, owner := range a.inputs {
		outputs = append(outputs, wire.NewTxOut(50_000+a.Int64N(1_000_000), computeScript(owner.address)))
	}
	a.deposit = require(node.CreateTransaction(outputs, 10, true))
	node.confirmTransaction(t, a.deposit)
	height := uint32(require(node.Client.GetBlockCount()))
	a.drawTransaction(height)

	signed, isSplit, isFalsified := a.transaction.Copy(), a.IntN(2) == 0, a.IntN(3) == 0
	reviews := make([]*bitcoin.Review, len(a.inputs))
	for index, owner := range a.inputs {
		if input := signed.TxIn[index]; !owner.isVault {
			input.SignatureScript, input.Witness = a.signAuthorInput(index, a.IntN(2) == 0)
		} else if input.Witness == nil {
			packet := a.drawPSBT(func(other int) bool { return other == index || !isSplit })
			if isFalsified && a.IntN(3) > 0 {
				a.falsifyInput(packet)
			}
			review, err := a.signWithVaultKey(packet, signed)
			if err != nil && !isFalsified {
				t.Fatalf("a truthful PSBT is refused: %v\n%s", err, require(packet.B64Encode()))
			} else if err != nil {
				return "refused"
			}
			for signedIndex, shown := range review.Inputs {
				if shown.Path != "" { // Its signature replaces that of an earlier PSBT.
					reviews[signedIndex] = review
				}
			}
		}
	}
	reviews = slices.DeleteFunc(reviews, func(review *bitcoin.Review) bool { return review == nil })
	if _, err := node.Client.SendRawTransaction(signed, true); err != nil && isDelayed(reviews[0], height) {
		return "delayed"
	} else if err != nil {
		if !isFalsified {
			t.Errorf("btcd rejects %s: %v; its review is\n%s", encodeTransaction(signed), err, reviews[0])
		}
		return "invalid"
	}
	require(node.Client.Generate(1))
	for _, review := range reviews {
		if a.compareReview(t, node, signed, review); isDelayed(review, height) {
			t.Errorf("the transaction has confirmed after block %d, and its review is\n%s", height, review)
		}
	}
	if len(slices.Compact(reviews)) > 1 {
		return "confirmed from several PSBTs"
	}
	return "confirmed"
}

// The author of each transaction splits it, falsifies fields, and replaces its own signatures. It needs no cluster.
func TestReviewDescribesWhatBtcdConfirms(t *testing.T) {
	node, countByOutcome := startRegtestNode(t), make(map[string]int)
	for seed := range *reviewSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { countByOutcome[runReviewSeed(t, node, seed)]++ })
	}
	if t.Log(countByOutcome); len(countByOutcome) != 5 {
		t.Errorf("the seeds have the outcomes %v, expected five kinds", countByOutcome)
	}
}
