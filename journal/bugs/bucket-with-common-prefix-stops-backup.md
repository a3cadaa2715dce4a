# A sub-prefix stopped every backup to a bucket

## Found by

A model that tested backups to object storage with real processes and a mock of S3.

## Symptom

After an object was stored under `PREFIX/config/`, `referee backup` failed with "does not list objects in the order of their names".

## Cause

The library yields the objects of each response before its common prefixes, and `ListObjects` required one sorted sequence.

## Fix

Only the objects must be in order, and the result is then sorted. A scan also stops listing at the first name after the pages.

## Test

`TestListingMergesLongerPrefixesAndRefusesUnsortedObjects` fails without the fix.

## Cost

None.
