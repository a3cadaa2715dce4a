# Listing an archive's directory took quadratic time

## Found by

A model that tested the copy of a bucket to a directory with real processes.

## Symptom

200,000 files took 65 s to list.

## Cause

The whole directory was read and sorted for every 1,000 names, and again for every 1,024 files of a scan.

## Fix

A scan or a check reads the names once, and searches them. It finds later files by [their names](listing-delay-reported-as-damage.md).

## Test

`TestCheckReadsADirectoryOnce` fails without the fix.

## Cost

A scan keeps all names in memory, about 50 bytes each.
