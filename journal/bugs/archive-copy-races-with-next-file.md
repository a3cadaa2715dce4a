# The manual's copy of a growing archive could count as truncated

## Found by

A model that read the archive's code.

## Symptom

A copy was reported as damaged, although it held every entry from before its start.

## Cause

The manual called a copy in name order safe. But a copying program lists the directory first. If the archive starts its next file before `head.json` is copied, the head counts entries of an unlisted file.

## Fix

The manual's command copies `head.json` before it lists the other files. Accepting such a copy was rejected: it cannot be told from an archive that has lost its last file.

## Test

`TestCopyOfAGrowingArchiveIsIntactOnlyIfItsHeadPrecedesTheListing` runs both orders.

## Cost

None.
