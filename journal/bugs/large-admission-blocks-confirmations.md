# Admitting many operators blocked every confirmation

## Found by

A model that tested the administrators' tools.

## Symptom

With 36 running operators, `admin admit` of 30 more exited with 3, and so did every revocation and enrollment until they started. `status` showed no problem.

## Cause

The quorum counted each operator from its admission, although the manual starts it only afterwards.

## Fix

An admitted operator joins the pool of both quorums with its first epoch (`IsQuorumMember`). That record takes over the role of the admission in [the overlap argument](../confirmation-quorum.md): a confirmation needs the quorum of each pool since the latest recorded backup, in the order of the first epochs, and a first epoch makes the ledger ask for a backup. `status` names a quorum that the online operators cannot reach.

Omitting those operators from the confirmation alone would lose the overlap, because they could start later and supply the responses of a recovery. The index of the first epoch comes from the ledger's tables, since its number need not be 1.

## Test

`TestUnstartedOperatorsBlockNeitherConfirmationNorRecovery`, `TestOperatorsThatStartAfterTheBackupReplaceNoEarlierOperator` and `TestStatusNamesAnUnreachableConfirmationQuorum` in `internal/replica/referee/inventory`.

## Cost

No ledger rule changes. Each count sorts the pool, and `NeedsBackup` reads three rows per admitted operator. Not measured. A recovery that a replica of 36c4681 leads uses that release's count.
