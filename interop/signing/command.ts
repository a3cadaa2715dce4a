// Signs a file with the shares of operators on this machine, and writes the 64-byte signature to standard output.
import { readFileSync } from 'node:fs';
import type { VaultKey } from './frost.ts';
import { signMessage } from './sign.ts';

const [keyFile, messageFile, ...configFiles] = process.argv.slice(2);
if (keyFile === undefined || messageFile === undefined) {
  console.error('usage: npx tsx signing/command.ts KEY_JSON MESSAGE_FILE OPERATOR_CONFIG... > SIGNATURE_FILE');
  process.exit(2);
}
const key = JSON.parse(readFileSync(keyFile, 'utf8')) as VaultKey;
if (configFiles.length < key.threshold) {
  console.error(`received ${configFiles.length} operator configurations, expected at least ${key.threshold}`);
  process.exit(2);
}
const program = process.env['KEYFORGE_PROGRAM'] ?? 'keyforge';
process.stdout.write(await signMessage(program, configFiles, key, readFileSync(messageFile)));
