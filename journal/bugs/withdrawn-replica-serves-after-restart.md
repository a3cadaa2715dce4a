# A withdrawn replica served again after a restart

## Found by

A model that reviewed [the withdrawal](diverged-replica-keeps-serving.md).

## Symptom

After a restart, a replica with a diverged ledger rejoined, voted and answered until three peers had repeated their signatures. With only two peers running, that never happened.

## Cause

The withdrawal was only in memory.

## Fix

The log store holds its cause and the log's last index. The replica stays out of Raft until its state is beyond that index, which takes a rebuild or a state transfer. Both prove that the new ledger extends the local one. An index needs no deletion, so it also stays right if an older build performs the recovery.

The first version let only a rebuild end the withdrawal. A replica that missed the `recover` command then needed an empty disk, although its branch had been chosen. It now copies the state of a quorum that has started a later log.

## Test

`TestWithdrawnReplicaNeverServesAfterRestart` and `TestWithdrawalSurvivesRestartsUntilALossyRecovery` fail without the fix. `TestWithdrawnReplicaRefusesRecoveredStateOfAnotherBranch` covers the other branch.

## Cost

The log store has one more key, which older builds ignore. A crash before that write is synced equals a crash before the detection.
