# Three stalled tenants filled all signing jobs

## Found by

A model that fixed [the case of one tenant](one-tenant-fills-signing-jobs.md).

## Symptom

Three tenants with stalled signatures held all 256 jobs, and a fourth tenant's signature waited for their timeout.

## Cause

Each tenant leaves a sixteenth of the free jobs, which rounds to none for the third.

## Fix

64 further jobs are reserved for tenants that have no running job. It now takes 67 stalled tenants to fill all. Beside three, another tenant signs one message at a time.

## Test

`TestStalledSignaturesOfThreeTenantsLeaveJobsForAnother` fails without the fix.

## Cost

Up to 320 jobs instead of 256, against a coordinator's 1,024 runs.
