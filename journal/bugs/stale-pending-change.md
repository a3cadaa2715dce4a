# A leftover `.pending` file turned a later change into a no-op

## Found by

A model that tested the administration commands.

## Symptom

After one timeout, a later `change-administrators --remove` or `replace-vrf-key` printed the old change, exited with 0 and committed nothing.

## Cause

`admin submit` did not delete the file, and neither did anything else if the replicas committed the change by themselves. A command with the same effect on the authority *before* that change counted as its repetition, however many changes had followed.

## Fix

`admin submit` deletes the file once its change is decided. A command that matches the file resubmits it, and then checks the result against the latest authority, which the responses carry. If the effect no longer holds, it signs a new change. The check follows the submission because the earlier probe can fail.

A repeated `replace-vrf-key` cannot be told from a new one after a leak. It counts as a repetition only if the leader shows the change uncommitted; a probe can reach [only replicas that are behind](stale-probe-voids-vrf-replacement.md). Otherwise it signs a new change, but only after the old one is confirmed, so that retries during an outage do not use up the 240 KiB of changes. A limit on the file's age was rejected: a key can leak within any limit.

## Test

`TestCommittedPendingChangeDoesNotReplaceANewChange` in `cmd/keyforge`.

## Cost

Repeating a `replace-vrf-key` whose response was lost replaces the key once more. No format or protocol changes.
