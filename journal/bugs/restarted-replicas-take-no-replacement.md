# Restarted replicas take no replacement during an outage of the witnesses

## Found by

A model that reviewed the fixes of credentials and withdrawals. Another reproduced it on real processes.

## Symptom

With 11 of 31 witnesses down, all replicas restarted. The replacement of a leaked spending key exited with status 3, which the runbook said takes effect. The leaked key signed when the witnesses returned.

## Cause

After a restart of four or more, replicas serve nothing until the witnesses have confirmed their ledger, since it may have been rolled back.

## Fix

None, and there was no time for an attempt. The replicas could hold a signed link in memory, and record it before their first signature. The runbook now names the case.

## Test

`TestKnownIssueRestartedReplicasTakeNoReplacementDuringAnOutage` in `internal/testbed/e2e` is expected to fail.

## Cost

The owner and the thief race when the witnesses return.
