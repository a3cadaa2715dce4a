# A replaced machine that runs 36c4681 can take over, and lose a key

## Found by

A model that tested the [objections](../machine-generations.md#objections) with real processes. The bug precedes them.

## Symptom

A replica on 36c4681 was replaced by a machine with this build while two peers were down, and a key was issued. The other two peers restarted on snapshots, and the old machine, which was not disabled, started again. `key get` then exited with status 4, although the replacement ran throughout.

## Cause

An older build sends no claim, and `confirmSender` confirms any of its boots. Peers that dial the old machine therefore count its log in the cold rejoin, as a third old disk.

## Fix

Open. Two fixes were considered, and neither was built:

- Refusing an older build once a replica has an incarnation forbids a rollback. Nor do these four peers know the replacement's incarnation.
- A peer could refuse an older build's boot while it hears a new process with that key, and for 750 ms after its own start. That changes the handshake of every rolling upgrade and rollback, and could not be tested enough before the release.

Step 4 of [replacing a machine](../../docs/referee.md#replacing-a-machine) prevents it.

## Test

The script `old-release-machine-loses-key` in `internal/testbed/knownissue` is an expected failure. It needs a race, because the old process exits once two peers have confirmed the replacement.
