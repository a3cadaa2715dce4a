# Three stalled tenants filled all signing jobs

## Found by

A model that fixed [the case of one tenant](one-tenant-fills-signing-jobs.md).

## Symptom

Three tenants with stalled signatures held all 256 jobs, and a fourth tenant's signature waited for their timeout.

## Cause

Each tenant leaves a sixteenth of the free jobs, which rounds to none for the third.

## Fix

The limit does not apply to a tenant's first job. An earlier fix reserved 64 jobs for those, which 67 stalled tenants filled. Beside three, another tenant signs one message at a time.

## Test

`TestStalledSignaturesOfThreeTenantsLeaveJobsForAnother` and `TestStalledSignaturesOfEightyTenantsLeaveAJobForAnother` fail without the fix.

## Cost

One job per tenant beyond the 256, within the referee's adaptive limit. Beyond 1,024 runs a coordinator evicts its oldest one.
