package chains

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/psbt/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/client"
)

// watchOnlyWallet knows only a vault's xpub, and uses none of Keyforge's code.
type watchOnlyWallet struct {
	key     *hdkeychain.ExtendedKey
	isECDSA bool
}

// deriveOutput returns the address at m/branch/index, and the fields of a PSBT that describe its key.
func (w watchOnlyWallet) deriveOutput(branch, index uint32) (string, psbt.POutput) {
	key, path := require(require(require(w.key.Derive(branch)).Derive(index)).ECPubKey()), []uint32{branch, index}
	fingerprint := binary.LittleEndian.Uint32(address.Hash160(require(w.key.ECPubKey()).SerializeCompressed()))
	if w.isECDSA {
		derived := require(address.NewAddressWitnessPubKeyHash(address.Hash160(key.SerializeCompressed()), regtestParameters))
		return derived.String(), psbt.POutput{Bip32Derivation: []*psbt.Bip32Derivation{
			{PubKey: key.SerializeCompressed(), MasterKeyFingerprint: fingerprint, Bip32Path: path}}}
	}
	outputKey := schnorr.SerializePubKey(txscript.ComputeTaprootKeyNoScript(key))
	return require(address.NewAddressTaproot(outputKey, regtestParameters)).String(),
		psbt.POutput{TaprootInternalKey: schnorr.SerializePubKey(key), TaprootBip32Derivation: []*psbt.TaprootBip32Derivation{
			{XOnlyPubKey: schnorr.SerializePubKey(key), MasterKeyFingerprint: fingerprint, Bip32Path: path}}}
}

// createPSBT spends output i of deposit from m/0/i, for each i below inputCount.
func (w watchOnlyWallet) createPSBT(deposit *wire.MsgTx, inputCount uint32, payment *wire.TxOut, change int64) string {
	changeAddress, changeFields := w.deriveOutput(1, 3)
	transaction := &wire.MsgTx{Version: 2, TxOut: []*wire.TxOut{payment, {Value: change,
		PkScript: computeScript(changeAddress)}}}
	for index := range inputCount {
		transaction.AddTxIn(wire.NewTxIn(wire.NewOutPoint(new(deposit.TxHash()), index), nil, nil))
	}
	packet := require(psbt.NewFromUnsignedTx(transaction))
	packet.Outputs[1] = changeFields
	for index := range inputCount {
		_, fields := w.deriveOutput(0, index)
		packet.Inputs[index] = psbt.PInput{WitnessUtxo: deposit.TxOut[index], NonWitnessUtxo: deposit,
			Bip32Derivation: fields.Bip32Derivation, TaprootBip32Derivation: fields.TaprootBip32Derivation,
			TaprootInternalKey: fields.TaprootInternalKey}
	}
	return require(packet.B64Encode())
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(text), &value))
	return value
}

func TestRegtestNodeConfirmsAWithdrawalFromTwelveDerivedAddresses(t *testing.T) {
	const inputCount, depositAmount, paymentAmount, fee = 12, 1_000_000, 7_000_000, 5000
	node, c := startRegtestNode(t), startCluster(t)
	c.runShell(t, "keyforge spending-key create spending.pem && keyforge spending-key enroll spending.pem")
	for scheme, chain := range map[string]string{client.Schnorr: client.BitcoinTaproot,
		client.ECDSA: client.BitcoinSegwit} {
		runShell := func(script string) string { return c.runShell(t, strings.ReplaceAll(script, "VAULT", scheme)) }
		runShell("keyforge key create VAULT --curve secp256k1 --scheme " + scheme)
		descriptor := decodeJSON[client.Descriptor](t,
			runShell("keyforge key descriptor VAULT --network regtest --json | tee descriptor.json"))
		wallet := watchOnlyWallet{require(hdkeychain.NewKeyFromString(descriptor.ExtendedPublicKey)), scheme == client.ECDSA}
		addresses := strings.Fields(runShell(fmt.Sprintf(
			"keyforge key address VAULT --chain %s --network regtest --path m/0/0 --count %d", chain, inputCount)))
		for index := range uint32(inputCount) {
			if expected, _ := wallet.deriveOutput(0, index); addresses[index] != expected {
				t.Fatalf("the address at m/0/%d is %s, and hdkeychain derives %s", index, addresses[index], expected)
			}
		}
		recipient := require(node.NewAddress()).String()
		c.writeFile(t, "unsigned.psbt", wallet.createPSBT(node.confirmDeposit(t, depositAmount, addresses...), inputCount,
			wire.NewTxOut(paymentAmount, computeScript(recipient)), inputCount*depositAmount-paymentAmount-fee))

		// The repetition adds no record.
		const signCommand = "keyforge sign VAULT --psbt unsigned.psbt --spending-key spending.pem --network regtest --json"
		command := signCommand + " --request-id " + strings.Repeat(descriptor.Fingerprint.String(), 4)
		runShell(command)
		signed := decodeJSON[client.SignedPSBT](t, runShell(command))
		if r := signed.Review; r.Fee != fee || r.PaymentAmount != paymentAmount || r.Outputs[0].Address != recipient ||
			r.Outputs[1].ChangePath != "m/1/3" {
			t.Errorf("the review is\n%s", r)
		}
		packet := require(psbt.NewFromRawBytes(strings.NewReader(signed.PSBT), true))
		requireNoError(t, psbt.MaybeFinalizeAll(packet))
		withdrawal := require(psbt.Extract(packet))
		if encodeTransaction(withdrawal) != signed.Transaction.String() {
			t.Errorf("btcd extracts another transaction than %s", signed.Transaction)
		}
		node.confirmTransaction(t, withdrawal)
		c.checkRecords(t, scheme, signed.Signatures)

		// Keyforge creates the next PSBT, which spends the change.
		c.writeFile(t, "deposits.hex", signed.Transaction.String())
		node.confirmTransaction(t, decodeTransaction(t, runShell(
			"keyforge psbt create VAULT --network regtest --deposits deposits.hex --fee-rate 2 --to "+recipient+"=rest | "+
				"keyforge sign VAULT --psbt - --spending-key spending.pem --extract")))
		c.checkRescue(t, descriptor)
	}
}

// checkRecords requires one record for each signature, and that none has a tweak.
func (c *testCluster) checkRecords(t *testing.T, vaultID string, signatures []client.InputSignature) {
	recordCount := 0
	for event, err := range c.client.ListAuditEvents(c.ctx, client.AuditOptions{VaultID: vaultID}) {
		requireNoError(t, err)
		recordCount++
		if len(event.Tweaks) > 0 || !slices.ContainsFunc(signatures, func(signed client.InputSignature) bool {
			return signed.LedgerIndex == event.LedgerIndex && event.MatchesMessage(signed.Salt, signed.Message)
		}) {
			t.Errorf("record %+v has tweaks, or matches no signature", event)
		}
	}
	if recordCount != len(signatures) {
		t.Errorf("%d signatures have %d records", len(signatures), recordCount)
	}
}

// checkRescue requires that the holders' shares yield the private key of the descriptor's tpub, with a profile and with
// descriptor.json.
func (c *testCluster) checkRescue(t *testing.T, descriptor client.Descriptor) {
	output := c.runShell(t, fmt.Sprintf(`
		keyforge spending-key authorize-export %s --recovery-key spending.pem.recovery >&2
		for config in operators/*/config.toml; do keyforge share export %s --config $config --json; done > shares.json
		keyforge share combine shares.json --output online.json >&2
		env -u KEYFORGE_PROFILE keyforge share combine shares.json --descriptor descriptor.json --output offline.json >&2
		cmp online.json offline.json && cat online.json && rm online.json offline.json`, descriptor.VaultID,
		descriptor.PublicKey))
	privateKey := require(hdkeychain.NewKeyFromString(decodeJSON[map[string]string](t, output)["tprv"]))
	if actual := require(privateKey.Neuter()).String(); !privateKey.IsPrivate() || actual != descriptor.ExtendedPublicKey {
		t.Errorf("the rescued key is that of %s, expected %s", actual, descriptor.ExtendedPublicKey)
	}
}
