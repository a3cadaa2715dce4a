# A linked `checkpoint_file` stopped being shared

## Found by

A model that tested the clients.

## Symptom

One profile named the checkpoint file, and another a symbolic link to it. The second created a key, which a recovery lost. With the first, `key get` answered "has no key" instead of refusing the restored ledger.

## Cause

The save renamed its new file over the link. The lock, chain and authority files were also named after the link.

## Fix

The client follows the links once, when it opens, also to a file that does not exist yet. It refuses another `.chain` file beside the link, because ignoring that would accept any pin.

## Test

`TestLinkedCheckpointFileStaysShared` in `client` fails without the fix.

## Cost

A `.chain` file beside such a link must be moved once. Hard links are still not shared.
