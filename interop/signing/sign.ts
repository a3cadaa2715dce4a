// The FROST coordinator: it starts one process per signer and sees no share.
import { type ChildProcess, fork } from 'node:child_process';
import type { NonceCommitments } from '@noble/curves/abstract/frost.js';
import { buildPublicPackage, getCiphersuite, type VaultKey } from './frost.ts';
import type { CommitRequest, SignRequest } from './signer.ts';

function callSigner<T>(signer: ChildProcess, request: CommitRequest | SignRequest): Promise<T> {
  return new Promise((resolve, reject) => {
    signer.once('message', (reply) => resolve(reply as T));
    signer.once('close', (status) => reject(new Error(`signer process ${signer.pid} exited with status ${status}`)));
    signer.send(request);
  });
}

/** Signs message under key with the operators whose configuration files are given. */
export async function signMessage(
  program: string,
  configFiles: string[],
  key: VaultKey,
  message: Uint8Array,
): Promise<Uint8Array> {
  const signers = configFiles.map((configFile) => ({
    configFile,
    child: fork(new URL('./signer.ts', import.meta.url), { execArgv: ['--import', 'tsx'], serialization: 'advanced' }),
  }));
  try {
    const committed = await Promise.all(
      signers.map(async ({ child, configFile }) => ({
        child,
        commitment: await callSigner<NonceCommitments>(child, { program, configFile, key }),
      })),
    );
    const commitments = committed.map(({ commitment }) => commitment);
    const signatureShares = await Promise.all(
      committed.map(
        async ({ child, commitment }) =>
          [commitment.identifier, await callSigner<Uint8Array<ArrayBuffer>>(child, { commitments, message })] as const,
      ),
    );
    const ciphersuite = getCiphersuite(key.curve);
    return ciphersuite.aggregate(buildPublicPackage(key), commitments, message, Object.fromEntries(signatureShares));
  } finally {
    for (const { child } of signers) child.kill();
  }
}
