// Prints the CPU time of one 21-of-31 signature with @noble/curves, for comparison with
// BenchmarkRoles of internal/crypto/frost. Key packages are prepared in advance, and only the signers draw nonces.
import assert from 'node:assert/strict';
import type { FROST } from '@noble/curves/abstract/frost.js';
import { ed25519_FROST } from '@noble/curves/ed25519.js';
import { schnorr_FROST } from '@noble/curves/secp256k1.js';

function measureSignatureMilliseconds(ciphersuite: FROST): number {
  const key = ciphersuite.trustedDealer({ min: 21, max: 31 });
  const message = new Uint8Array(32);
  const start = process.cpuUsage();
  const signers = Object.values(key.secretShares)
    .slice(0, 21)
    .map((secret) => ({ secret, ...ciphersuite.commit(secret) }));
  const commitments = signers.map((signer) => signer.commitments);
  const partials = Object.fromEntries(signers.map(({ secret, nonces }) =>
    [secret.identifier, ciphersuite.signShare(secret, key.public, nonces, commitments, message)]));
  const signature = ciphersuite.aggregate(key.public, commitments, message, partials);
  const { user, system } = process.cpuUsage(start);
  const [publicKey] = key.public.commitments;
  assert(publicKey !== undefined && ciphersuite.verify(signature, message, publicKey));
  return (user + system) / 1000;
}

for (const [curve, ciphersuite] of Object.entries({ ed25519: ed25519_FROST, secp256k1: schnorr_FROST })) {
  measureSignatureMilliseconds(ciphersuite); // Warms up the JIT compiler and the base point tables.
  console.log(`${curve}: ${measureSignatureMilliseconds(ciphersuite).toFixed(0)} ms of CPU per signature`);
}
