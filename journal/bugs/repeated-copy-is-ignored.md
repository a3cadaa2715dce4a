# A replica ignored a second copy that named further members

## Found by

A model that tested the audits of unused dealings on real processes, with two absent members.

## Symptom

A replica copied a late dealing for one absent member, and later for another, which had an invalid share in it. The holder then lost its disk, and the dealer stayed in the pool. Nothing was counted as dropped.

## Cause

The receiver remembered which replicas had supplied a dealing, and discarded each further copy from those. But one replica copies a dealing several times, for different members.

## Fix

The receiver remembers the members that it has been asked to audit, and no longer the sources. It passes a dealing on for the members that no earlier one has named. So a compromised replica that omits the victim still hides nothing, and no member is shown a dealing twice.

## Test

`TestSecondCopyThatNamesAFurtherMemberIsAudited` fails without the fix.

## Cost

A compromised replica can have one dealing stored once per member instead of once. Its budget for copies is unchanged.
