# Two isolated replicas vouched for three old disks

## Found by

A model that tested whether witnessing removes the loss of a key by a replaced machine.

## Symptom

Two followers were cut off while the other three issued a key. Those three then returned on older disks, for example an old machine beside two snapshots. All five served reads from a ledger without the key. The witnesses stored nothing of the new branch, so no second key was acknowledged.

## Cause

A replica passed the check after its start once, and then vouched for others indefinitely. The two followers had never restarted.

## Fix

A replica that has had no leader for 5 s, or was paused that long, repeats the check. It does so only once it has a leader again, and forgets the earlier heads and announcements.

| option | why not |
|---|---|
| Repeat the check at every change of the leader | While too few witnesses run, a restart of the leader would end all reads |
| Repeat it when links to three peers close | The witnesses confirm the ledger at once, before the others commit what it will lack |
| Refuse reads once f + 1 witnesses report a head that the ledger lacks | A follower's ledger normally lacks the heads, and they are polled only every 5 s |

Three disks that are rolled back and running again within 5 s of the isolation still pass that check. They get no [read lease](../read-leases.md), which is renewed after every election (`TestImmediateRollbackOfThreeDisksServesNoRead`).

## Test

`TestOldMachineBesideTwoOldDisksServesNothingAndLosesNoKey` fails without the fix. It also recovers the key from the witnesses.

## Cost

After 5 s without a quorum of replicas, reads need a quorum of witnesses once, as after a restart of all five.
