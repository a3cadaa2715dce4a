# Restarted replicas take no replacement during an outage of the witnesses

## Found by

A model that reviewed the fixes of credentials and withdrawals. Another reproduced it on real processes.

## Symptom

With 11 of 31 witnesses down, all replicas restarted. The replacement of a leaked spending key exited with status 3, which the runbook said takes effect. The leaked key signed when the witnesses returned.

## Cause

After a restart of four or more, replicas serve nothing until the witnesses have confirmed their ledger, since it may have been rolled back.

## Fix

Such replicas have a leader, and commit records. Only their read barrier refused. The uncertified read, the replacement and a tenant's revocation now need only the Raft part of that barrier. The responses of the last two still wait for the witnesses, so the commands exit with status 3.

Holding the link in memory was the earlier plan. The SDK could not have built one without the read, and another restart would lose it.

## Test

`TestRestartedReplicasRecordAReplacementDuringAnOutage` in `internal/testbed/e2e`.

## Cost

If the disks were rolled back, the restore discards these records with the rest of that branch. The runbook has the tenant repeat both commands after status 3.
