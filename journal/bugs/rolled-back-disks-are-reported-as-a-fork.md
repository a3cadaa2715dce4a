# `referee recover` reported rolled-back disks as a fork

## Found by

A model that tested recoveries, with the script of the same name.

## Symptom

All five replicas had started on snapshots, and committed a client's request that nobody witnessed. With two replicas restored and two disks kept, the command said that there was a fork or a liar.

## Cause

It required one ledger to extend all five, including entries that were never acknowledged.

## Fix

A recovery without loss continues from the longest ledger that extends the markers of the restored replicas, which cover every acknowledged entry. The command leaves out the replicas that contradict it, and says to restart them on empty directories. They keep their disks until then. It starts nothing if fewer than three remain. Conflicting markers, a disk with a later recovery than the markers, and the last resort are refused as before.

## Test

The case "a longer disk with unwitnessed entries" of `TestChooseLedger` fails without the fix.

## Cost

The recovered referee has no spare replica until the administrators have restarted those that were left out.
