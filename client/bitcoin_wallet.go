package client

import (
	"cmp"
	"context"

	"github.com/fuller-keyforge/keyforge/internal/chain/bitcoin"
	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
)

type (
	// Withdrawal lists the deposits that CreatePSBT spends, its payments and its fee rate.
	Withdrawal = bitcoin.Withdrawal
	// Payment is an output of a Withdrawal.
	Payment = bitcoin.Payment
)

// Descriptor lets a wallet without private keys derive a vault's addresses, watch them, and create its PSBTs.
type Descriptor struct {
	VaultID           string `json:"vault_id"`
	PublicKey         Hex    `json:"public_key"`
	ChainCode         Hex    `json:"chain_code"`
	Fingerprint       Hex    `json:"fingerprint"`
	ExtendedPublicKey string `json:"xpub"`
	// Receive, Change and Own are the output descriptors (BIP 380) of m/0/*, of m/1/* and of the vault's own address.
	Receive string `json:"receive"`
	Change  string `json:"change"`
	Own     string `json:"own"`
}

func (k *ExtendedKey) newWallet(networkName string) (*bitcoin.Wallet, error) {
	network, networkErr := address.ParseNetwork(address.BitcoinTaproot, networkName)
	key, err := bip32.NewExtendedKey(k.Key.PublicKey, k.ChainCode)
	if err := cmp.Or(networkErr, err); err != nil {
		return nil, newArgumentError(err)
	}
	return &bitcoin.Wallet{Key: key, Network: network, IsECDSA: k.Key.Scheme == ECDSA}, nil
}

// GetDescriptor returns the descriptor of an open vault on a Bitcoin network.
func (k *ExtendedKey) GetDescriptor(network string) (*Descriptor, error) {
	wallet, err := k.newWallet(network)
	if err := cmp.Or(err, k.Key.checkOpen()); err != nil {
		return nil, err
	}
	fingerprint := wallet.Key.GetFingerprint()
	return &Descriptor{VaultID: k.Key.VaultID, PublicKey: k.Key.PublicKey, ChainCode: k.ChainCode[:],
		Fingerprint: fingerprint[:], ExtendedPublicKey: wallet.Key.EncodePublic(wallet.Network == address.Mainnet),
		Receive: wallet.FormatDescriptor(bitcoin.ReceiveSuffix), Change: wallet.FormatDescriptor(bitcoin.ChangeSuffix),
		Own: wallet.FormatDescriptor(bitcoin.OwnSuffix)}, nil
}

// CreatePSBT returns an unsigned withdrawal in base64, and its review. It knows no blockchain, so the caller decides
// which deposits are confirmed and unspent.
func (k *ExtendedKey) CreatePSBT(
	ctx context.Context, network string, withdrawal *Withdrawal,
) (string, *TransactionReview, error) {
	wallet, err := k.newWallet(network)
	if err != nil {
		return "", nil, err
	}
	var review *TransactionReview
	psbt, err := wallet.CreatePSBT(ctx, withdrawal)
	if err == nil {
		review, _, err = wallet.ReviewPSBT(psbt)
	}
	if err != nil {
		return "", nil, cmp.Or(ctx.Err(), newArgumentError(err))
	}
	if err := k.Key.checkChange(review); err != nil {
		return "", nil, err
	}
	return psbt.String(), review, nil
}

// checkChange refuses change that would be a deposit to a vault which is not open.
func (k *Key) checkChange(review *TransactionReview) error {
	if review.HasChange() && k.checkOpen() != nil {
		return newConflictError("the transaction has change, and vault %q is %s; pay the rest to another address, or "+
			"run `keyforge key reopen`", k.VaultID, k.State)
	}
	return nil
}
