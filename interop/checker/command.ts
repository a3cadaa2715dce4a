// The arguments and exit statuses that the checker's commands share.
import { createReadStream } from 'node:fs';
import { buffer } from 'node:stream/consumers';
import { type Genesis, parseGenesis } from './files.ts';
import { RefusalError } from './refusal.ts';

/** Prints the result of `verify` for the file and the genesis that the command line names. */
export async function runChecker(usage: string, maximumSize: number, verify: (genesis: Genesis, file: Uint8Array) => string) {
  const [filePath, genesisPath, ...extraArguments] = process.argv.slice(2);
  if (filePath === undefined || genesisPath === undefined || extraArguments.length > 0) {
    console.error(`usage: npx tsx checker/${usage} GENESIS_FILE`);
    process.exit(2);
  }
  try {
    const genesis = parseGenesis(await buffer(createReadStream(genesisPath)));
    // `end` is inclusive, so an oversized file yields one byte above the limit and is refused.
    console.log(verify(genesis, await buffer(createReadStream(filePath, { end: maximumSize }))));
  } catch (error) {
    const isRefusal = error instanceof RefusalError;
    console.error(isRefusal ? `refused: ${error.message}` : String(error));
    process.exitCode = isRefusal ? 1 : 2;
  }
}
