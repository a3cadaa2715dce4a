package chains

import (
	"bytes"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"

	"github.com/fuller-keyforge/keyforge/client"
)

func TestChainsAcceptTheSpendsOfAnECDSAVaultAndOfItsChild(t *testing.T) {
	c := startCluster(t)
	spendingKey := c.enrollTenant(t)
	require(c.client.CreateKey(c.ctx, "vault", client.CreateOptions{Scheme: client.ECDSA}))
	key := require(c.client.GetExtendedKey(c.ctx, "vault"))
	for name, path := range map[string]string{"vault": "", "child": "m/0/17"} {
		t.Run("Ethereum "+name, func(t *testing.T) {
			checkEthereumTransfers(t, c, require(c.client.OpenEthereumAccount(c.ctx, "vault", path, spendingKey)),
				require(key.DeriveAddress(path, client.Ethereum, client.Mainnet)))
		})
		t.Run("P2WPKH "+name, func(t *testing.T) {
			spend := newBitcoinSpend(require(key.DeriveAddress(path, client.BitcoinSegwit, client.Mainnet)))
			digest := require(txscript.CalcWitnessSigHash(spend.deposit.PkScript, spend.computeHashes(), txscript.SigHashAll,
				spend.MsgTx, 0, spend.deposit.Value))
			signed := require(c.client.SignDigest(c.ctx, "vault", digest, spendingKey, client.SignOptions{Path: path}))
			spend.checkWitness(t, append(bytes.Clone(signed.DER), byte(txscript.SigHashAll)), signed.PublicKey)
		})
	}
}
