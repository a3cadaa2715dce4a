# A running request of a replaced key was signed

## Found by

A model that tested signing.

## Symptom

A request that was committed before a replacement of its spending key returned a signature after the replacement had succeeded, if its holders had not received the new link yet.

## Cause

Only the holders checked the key after the commit. A confirmation counts operators of the pool, and says nothing about one committee.

## Fix

When a commit changes an enrollment, the leader ends every job whose key is no longer the spending key. It assigns no further run, and discards a late result.

A coordinator that already has the assignment can still complete it with 21 holders that lack the link. The signature reaches the caller only if that coordinator is faulty, or through a deposed leader that has not applied the replacement.

## Test

`TestReplacementEndsTheRunningJobsOfTheReplacedKey`.

## Cost

One pass over the jobs per change of an enrollment; not measured.
