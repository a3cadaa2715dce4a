# A last resort left acknowledged keys without shares

## Found by

A model that ran the promise check of protocol version 6, and another that reproduced it on real processes with the scripts `last-resort-leaves-acknowledged-key-without-shares` and `silent-replicas-extend-unexportable-window`.

## Symptom

After a last resort, the latest acknowledged keys had 0 to 18 shares, so their funds could not be moved. With two paused followers that included a key from 1.5 s before the disaster. Release 0.4.0 kept those shares.

## Cause

- The client and the members received a key independently. A member's batch could wait 500 ms, its sync 5 s, and its poll of a silent replica 3 s.
- A member deleted its share when a reshare arrived. A disaster in the middle of that delivery left too few shares of either generation, however old the key was.

## Fix

A create waits for the receipts of 21 members, which sync first. A member that is late is asked, and then also polls the replica that asks. Members keep a superseded share until a recorded backup contains its generation. [stored-shares](../stored-shares.md) has the options.

## Test

Without the wait, these fail: `TestKeyIsExportableFromTheMomentOfItsAcknowledgement`, `TestAcknowledgedKeyOfASessionThatIsOpenInTheBackupIsExportable`, `TestMissingReceiptsDelayACreateUntilTheyArriveAndAReadOnlyOnce`, `TestReplicaWithoutLinksToTheMembersNeedsTheReceiptsOfTwoPeers` and `TestResponsesWaitForTheSharesOfANewKey`. `TestSilentReplicasNeitherWithholdSharesNorDelayEachKey` also fails without the second poll, and `TestLostKeyIsExportableAfterHalfOfItsMembersHaveReceivedAReshare` without the superseded shares.

The checks that had hidden the bug:

- The simulation rescues every acknowledged key again, and no longer excuses a reshared one. For a key that had no time to reach all members, it allows one missing share per data directory that it has wiped or duplicated since the request. With the earlier behavior, 7 of 200 disaster seeds fail it.
- `TestLastResortKeepsTheSharesOfLostRecords` and `TestRestoreRefusesTooFewStoresAndTheLastResortSuspendsTenants` create one more key just before the disaster, and export it.
- `TestRecoveryAbortsTheOpenSessionsOfTheBackup` is unchanged, because its key is never certified. The second test above is its counterpart with an acknowledged key.

## Cost

See [stored-shares](../stored-shares.md#cost).
