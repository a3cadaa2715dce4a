# A slow or distant operator never stored the retained records

## Found by

A model that tested slow links. Its script was lost, so the fix was not run against it.

## Symptom

An operator whose pages of retained records took over 500 ms requested two a second forever. It confirmed no revocation, and could return none in a recovery.

## Cause

After 500 ms the operator asked the next replica, and accepted a page only from the replica that it had asked last.

## Fix

A late page counts if its replica was asked for it. The next replica is not asked while a page is arriving, within the limit of [operator-catch-up-livelock](operator-catch-up-livelock.md).

## Test

`TestOperatorsStoreRetainedRecordsThatArriveLate` delays pages by 0.6 s and 4 s, and restores a backup. Without the fix, 480 further pages are sent per minute.

## Cost

None known.
