// Runs the Ethereum and Solana sections of docs/withdrawals.md as they are printed. interop/chains runs Bitcoin's.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { readFileSync, symlinkSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, describe, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { Transaction, Wallet, parseEther } from 'ethers';
import * as solana from 'micro-sol-signer';
import { DevCluster } from '../cluster/dev-cluster.ts';

const guide = readFileSync(new URL('../../docs/withdrawals.md', import.meta.url), 'utf8');

function readBlocks(heading: string, language: string): string {
  const section = guide.split('\n## ').find((text) => text.startsWith(heading)) ?? '';
  const blocks = [...section.matchAll(new RegExp(`\`\`\`${language}\n(.*?)\`\`\``, 'gs'))].map((match) => match[1]);
  assert.notEqual(blocks.length, 0, `the guide has no ${language} block under "${heading}"`);
  return blocks.join('');
}

describe('the guide from deposit to withdrawal', { timeout: 900_000 }, () => {
  let cluster: DevCluster;
  const readOutput = (name: string) => readFileSync(join(cluster.directory, name), 'utf8').trim();

  /** Runs a section's commands. Each approver enters yes. */
  async function runSection(heading: string, variables: Record<string, string> = {}): Promise<void> {
    const script = `set -eo pipefail; keyforge() { ./keyforge "$@" <<< yes; }\n${readBlocks(heading, 'sh')}`;
    const profile = join(cluster.clusterDirectory, 'client.toml');
    const env = { ...process.env, ...variables, KEYFORGE_PROFILE: profile, XDG_STATE_HOME: cluster.directory };
    await promisify(execFile)('bash', ['-c', script], { cwd: cluster.directory, env });
  }

  before(async () => {
    cluster = await DevCluster.startCluster(31);
    symlinkSync(fileURLToPath(new URL('../node_modules', import.meta.url)), join(cluster.directory, 'node_modules'));
    await runSection('1. Create the keys');
  });
  after(() => cluster?.stopCluster());

  test('Ethereum', async () => {
    const recipient = Wallet.createRandom().address;
    writeFileSync(join(cluster.directory, 'ethereum.mjs'), readBlocks('3. Ethereum', 'js'));
    await runSection('3. Ethereum', { RECIPIENT: recipient });
    const { from, to, value } = Transaction.from(readOutput('ethereum-withdrawal.hex'));
    assert.deepEqual({ from, to, value }, { from: readOutput('ethereum-address.txt'), to: recipient, value: parseEther('0.25') });
  });

  test('Solana', async () => {
    const drawAddress = () => solana.getAddressFromPublicKey(randomBytes(32));
    const recipient = drawAddress();
    writeFileSync(join(cluster.directory, 'solana.mjs'), readBlocks('4. Solana', 'js'));
    await runSection('4. Solana', { RECIPIENT: recipient, BLOCKHASH: drawAddress() });
    const encoded = Buffer.from(readOutput('solana-withdrawal.base64'), 'base64');
    solana.verifyTx(encoded);
    const { msg } = solana.Transaction.decode(encoded);
    assert.equal(msg.feePayer, readOutput('solana-address.txt'));
    assert.deepEqual(solana.parseInstruction(msg.instructions[0]!, {}).info,
      { source: msg.feePayer, destination: recipient, lamports: 1_500_000_000n });
  });
});
