package chains

import (
	"testing"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/client"
)

// bitcoinSpend is a transaction whose one input spends a deposit.
type bitcoinSpend struct {
	*wire.MsgTx
	deposit *wire.TxOut
	outputs txscript.PrevOutputFetcher
}

func newBitcoinSpend(mainnetAddress string) *bitcoinSpend {
	script := require(txscript.PayToAddrScript(require(address.DecodeAddress(mainnetAddress, &chaincfg.MainNetParams))))
	spend := &bitcoinSpend{MsgTx: wire.NewMsgTx(2), deposit: wire.NewTxOut(100_000, script)}
	spend.outputs = txscript.NewCannedPrevOutputFetcher(script, spend.deposit.Value)
	spend.AddTxIn(wire.NewTxIn(wire.NewOutPoint(new(chainhash.HashH(script)), 0), nil, nil))
	spend.AddTxOut(wire.NewTxOut(99_000, script))
	return spend
}

func (s *bitcoinSpend) computeHashes() *txscript.TxSigHashes {
	return txscript.NewTxSigHashes(s.MsgTx, s.outputs)
}

// executeScript applies the rules of relay, which include strict DER and a low s.
func (s *bitcoinSpend) executeScript() error {
	return require(txscript.NewEngine(s.deposit.PkScript, s.MsgTx, 0, txscript.StandardVerifyFlags, nil,
		s.computeHashes(), s.deposit.Value, s.outputs)).Execute()
}

// checkWitness requires that witness spends the deposit, and only in this transaction.
func (s *bitcoinSpend) checkWitness(t *testing.T, witness ...[]byte) {
	t.Helper()
	s.TxIn[0].Witness = witness
	requireNoError(t, s.executeScript())
	s.TxOut[0].Value--
	if s.executeScript() == nil {
		t.Error("the script engine accepted the witness for another amount")
	}
}

func TestScriptEngineAcceptsATaprootSpend(t *testing.T) {
	c := startCluster(t)
	spendingKey := c.enrollTenant(t)
	key := require(c.client.CreateKey(c.ctx, "vault", client.CreateOptions{Curve: client.Secp256k1}))
	spend := newBitcoinSpend(require(key.DeriveAddress(client.BitcoinTaproot)))
	digest := require(txscript.CalcTaprootSignatureHash(spend.computeHashes(), txscript.SigHashDefault, spend.MsgTx, 0,
		spend.outputs))
	signed := require(c.client.Sign(c.ctx, "vault", digest, spendingKey, client.SignOptions{Taproot: true}))
	spend.checkWitness(t, signed.Signature)
}
