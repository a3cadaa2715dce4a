# `referee backup` did not record the backup that a closed vault waited for

## Found by

A model that tested the confirmation of closings.

## Symptom

With 11 of 31 operators down, a completed closing made `key list` exit with 3 and advise a backup. `referee backup` then recorded nothing.

## Cause

Reads wait for a closing as for a verdict, but only a verdict, or 1,024 closings, called for a record.

## Fix

From protocol version 5, one completed closing calls for it.

## Test

`TestOneCompletedClosingCallsForABackup` fails without the fix.

## Cost

A following archive checks its files and writes a record after closings. Its decision reads up to 1,024 retained records, once a second. Not measured.
