// Converts a Keyforge secp256k1 public key to a Taproot output without a script path (BIP 86).
import { hexToBytes } from '@noble/curves/utils.js';
import { p2tr } from '@scure/btc-signer';

/** Returns the mainnet address and x-only output key for a 33-byte hex public key. */
export function deriveTaprootOutput(publicKey: string): { address: string; outputKey: Uint8Array } {
  const internalKey = hexToBytes(publicKey).subarray(1);
  const { address, tweakedPubkey } = p2tr(internalKey);
  return { address, outputKey: tweakedPubkey };
}
