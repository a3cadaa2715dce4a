# The check of an absent page needed a wider policy, and trusted a gateway

## Found by

A model that tested the fixes of archives, key commands and bulk files.

## Symptom

With a mock of a policy that allows listings of exactly the archive's prefix, `backup`, `verify-backup` and `restore` failed with status 403. Release 0.5.0 succeeds. And if a late listing lacked the newest page, one status 404 of a gateway made the archive count as truncated.

## Cause

[An earlier fix](listing-delay-reported-as-damage.md) confirms an absence with a listing, whose prefix was the object's whole name. It also took the `NoSuchKey` that the library invents for a status 404 without S3's document.

## Fix

The listing has the archive's prefix, and starts after the name without its last character. A status 404 without the document counts as an absence only at the fourth time, each followed by a successful listing without the object. Never counting it was rejected: every scan ends at an absent page, so a proxy that replaces all error documents would stop every backup.

## Test

`TestAbsenceIsConfirmedWithExactlyTheBucketsPrefix` and `TestStatus404OfAGatewayIsRepeatedForAnUnlistedObject` in `internal/storage/objectstore` fail without the fix.

## Cost

The listing returns up to 32 names instead of one. Behind such a proxy, an absent object takes 0.7 s more, and logs a warning. A gateway that fails four reads, but none of the listings between them, still hides an unlisted page.
