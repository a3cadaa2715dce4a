// One signer process. It exports its own operator's share, which never leaves the process, and
// runs the two FROST rounds with its parent over the IPC channel.
import { once } from 'node:events';
import type { NonceCommitments } from '@noble/curves/abstract/frost.js';
import { runJsonCommand } from '../cluster/dev-cluster.ts';
import { buildPublicPackage, buildSecretPackage, type ExportedShare, getCiphersuite, type VaultKey } from './frost.ts';

/** Round one. The reply is the signer's NonceCommitments. */
export interface CommitRequest {
  program: string;
  configFile: string;
  key: VaultKey;
}

/** Round two. The reply is the signature share. */
export interface SignRequest {
  commitments: NonceCommitments[];
  message: Uint8Array;
}

const [{ program, configFile, key }] = (await once(process, 'message')) as [CommitRequest];
const exported = await runJsonCommand<ExportedShare>(program, ['share', 'export', key.public_key, '--config', configFile]);
const ciphersuite = getCiphersuite(key.curve);
const secret = buildSecretPackage(key, exported);
const { nonces, commitments } = ciphersuite.commit(secret);
process.send?.(commitments);

const [request] = (await once(process, 'message')) as [SignRequest];
process.send?.(ciphersuite.signShare(secret, buildPublicPackage(key), nonces, request.commitments, request.message));
