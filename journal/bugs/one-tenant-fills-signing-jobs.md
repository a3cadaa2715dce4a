# One tenant could fill all signing jobs

## Found by

A model that read the code. The test reproduced it.

## Symptom

While 256 signatures of one tenant were stalled, another tenant's waited for their timeout of 10 s.

## Cause

The limit of 256 running jobs applied to all tenants together, before the limiter's fair share.

## Fix

A tenant starts a job only while it has fewer than 15 times as many as are free. One tenant therefore leaves 16 jobs. [Three stalled tenants](three-tenants-fill-signing-jobs.md) together still filled all.

## Test

`TestStalledSignaturesOfOneTenantLeaveJobsForAnother` fails without the fix.

## Cost

One tenant runs at most 240 signatures at once instead of 256. The effect on the peak rate was not measured.
