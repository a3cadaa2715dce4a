# The simulation rejected a replica that had copied a fork's other branch

## Found by

Seeds 1242 and 4221 of 10,000, at 624e7889.

## Symptom

"ledger of referee-3: entry 101 differs from the one that was applied first", among the lost machines that returned after a fork.

## Cause

The lying leader gives two followers each command with a time that is 1 ms later, under the same Raft term and index. The check exempted only those two from the comparison of entries. A third replica that lags can receive the same commands from one of them: in a cold rejoin (1242), or when that victim leads (4221).

The product kept its promise, which is about [certified branches](../../docs/security.md#forks) and not about applied entries. In both seeds no output conflicted with another. In 1242 all five lost machines withdrew within 150 ms of the election, and the recovery lost nothing.

## Fix

A further replica is exempt only if the fork attack has run, no recovery has started, and its first differing entry is, byte for byte, the history's entry with the attack's change. Any other difference remains a violation, and the replica's outputs are still checked. The check draws no random number, and acts only where a run used to end.

The rule still reports a false violation if the copy is applied before the original. No seed has shown that.

## Test

`TestCheckAcceptsAForkedEntryThatAReplicaCopiesFromAVictim` fails without the fix. `TestCheckDetectsAnyOtherDifferenceDuringAFork` plants other differences. Both seeds pass at 624e7889 with only this fix.

## Cost

None.
