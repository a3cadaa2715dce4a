# The documented copy of a growing bucket counted as truncated

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

A copy that took `head.json` first, as the manual said, failed `verify-backup` if the archive grew meanwhile.

## Cause

A bucket's head has [moved to the `heads-` objects](versioned-bucket-stops-backup-at-version-limit.md), and the procedure still named only `head.json`. The newest head was downloaded after the pages were listed.

## Fix

The procedure and its command copy all heads first, and the changelog has the upgrade step. The product is unchanged: a head that never changes needs one more object for each page.

## Test

The reproduction script, changed to follow the new procedure, yields a valid copy. There is no Go test, because no code has changed.

## Cost

A script that copies a growing bucket must be changed.
