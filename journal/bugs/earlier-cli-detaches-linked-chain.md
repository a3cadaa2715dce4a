# One command of 36c4681 detached a linked profile from its chain

## Found by

A model that tested [the fix for a linked `checkpoint_file`](linked-checkpoint-is-unshared.md) with a rollback of the CLI. No release had it.

## Symptom

A profile whose `checkpoint_file` was a symbolic link enrolled, and then created a key with the CLI of 36c4681. The new CLI found no chain afterwards, so `authorize-export --public-key` needed the referee. A client without a chain also accepts any pin.

## Cause

The chain was stored beside the link's target. The earlier release's save replaces the link, and nothing else named that target.

## Fix

Beside each link that it follows, the client creates a `.chain` link to the target's chain file. It follows a chain file's links too, so a save keeps them.

## Test

`TestChainSurvivesTheReplacementOfACheckpointLink` in `client` fails without the fix.

## Cost

One more link in the directory. After pointing `checkpoint_file`'s link elsewhere, the client refuses to start until that link is deleted, if it leads to a chain. The earlier release still ends the sharing of the checkpoint itself.
