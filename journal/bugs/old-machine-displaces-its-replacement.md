# An old machine kept its replacement out

## Found by

It was a known issue of two releases, and a [limit of the objections](../machine-generations.md#limits).

## Symptom

A replaced machine that was not disabled booted while its replacement was down, paused or cut off. It rejoined, and the replacement then exited with status 6 at every start.

## Cause

Of two live processes, the one whose disk had rejoined later won. The old machine's rejoin during the outage made it that one.

## Fix

[No rule can refuse](../machine-generations.md#what-no-rule-can-prevent) the old machine while the replacement is silent, and the witnesses do not help: they know the ledger, and not which machine is wanted. It catches up before it votes, so it does no harm then. Only its victory afterwards was wrong.

A replacement starts with an empty disk. So a disk now stores the number of the incarnation that first rejoined on it while it was empty, its *disk number*. A disk of 0.5.0 or earlier takes that of its last rejoin under that release. Objections compare the era, then the disk number, and only then the last rejoin.

Announcements relay each boot's disk number. A process that a boot with an earlier disk has superseded starts a new boot, instead of exiting. The old machine then exits, and meets an objection at its next start. The relayed number is not signed: a false one causes one exit or one new claim, and the signed objection decides.

A new boot can therefore no longer displace a replacement for good. So a process with an old disk now also [restarts](old-disk-exits-once.md) if only two peers still address it, unless they report a later disk.

Unlike the [rejected generation per machine](../machine-generations.md#rejected), a disk number stops nobody unless its process is alive.

## Test

`TestReplacementReturnsAfterItsOutage`, `TestReplacementFromTheReleaseWithoutDiskNumbersReturns`, `TestReplacementReturnsAfterTwoPeersHaveAdmittedOldMachine` and `TestProcessThatOnlyTwoPeersStillAddressStartsAgain` fail without the fix. `TestReplacedMachineCannotDropKeyOfItsReplacement` repeats the first on real processes.

## Cost

A replica that is moved back on its old disk yields to the machine that it had left, if that starts again. The manual asks for an empty disk. An announcement has up to 50 more bytes, and the log one more key, which 0.5.0 ignores.

## What remains

- An old machine that rejoins on an empty disk is a replacement. Two copies of one disk share one number. Of those, the later rejoin still wins, so a surviving disk still exits beside its own clone: the two processes have the same key and the same bytes, and either can be the wanted one (`TestKnownIssueCloneOfARunningDiskDoesNotStopItsReplica`).
- An old machine beside two more old disks starts another Raft history, as any three old disks do. Its replacement gets the replica back, but the referee serves only after a recovery, which loses nothing.
