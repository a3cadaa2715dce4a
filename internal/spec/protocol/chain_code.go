package protocol

// DeriveChainCode returns the BIP 32 chain code of a vault. With the public key, it reveals all of the vault's
// addresses, so the ledger and the holders never receive it.
func DeriveChainCode(tenantSalt Digest, vaultID string) Digest {
	return ComputeDigest("chain-code", tenantSalt[:], []byte(vaultID))
}
