# A late listing stopped the archive as damaged

## Found by

A model that tested backups to object storage with real processes and a mock of S3.

## Symptom

With a server that lists an object 3 s after it serves it, `referee backup --follow` exited with "the backup is damaged". So did one status 404 from a gateway, and a prefix with `//`.

## Cause

A scan took the listing as the set of files, and any 404 as the absence of an object. Some servers normalize `//` in an object's name but not in a listing's prefix.

## Fix

The end of one file names the next. So at a gap, and after the last listed file, a scan opens that name. An object is absent only if both the read and a listing say so, and every other 404 without `NoSuchBucket` is retried. A new archive refuses a prefix with an empty or dot segment, and an existing one that the server lists continues.

Waiting and listing again was rejected: no delay is known to suffice, and real damage would be reported later.

## Test

`TestObjectsThatAreNotListedYetAreNoDamage`, `TestStatus404OfAGatewayIsRepeated` and `TestAccessDeniedMeansAbsenceOnlyForAnUnlistedObject` fail without the fix.

`TestCheckReadsNewPagesAndABoundedPartOfTheOthers` allowed no request for a page once the first one was deleted. It now allows the one that confirms the absence.

## Cost

Two more requests per scan. A listing that omits a page in the middle makes a check read the whole archive. A server that neither lists nor serves an object that it has stored still looks damaged. An object that is listed but never served is an outage, and not damage.
