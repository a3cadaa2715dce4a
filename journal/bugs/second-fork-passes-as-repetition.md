# A second fork passed as a repetition of `recover --source`

## Found by

A model that reviewed [an earlier fix](fork-procedure-skips-recovery.md). It was reproduced with real processes.

## Symptom

Within four hours of a recovery with `--source`, the replicas rejoined by themselves after another fork. If operators listed nothing new, the command exited 0 and recorded no recovery.

## Cause

Only its age bound the receipt to one incident.

## Fix

A replica's local status has the term of the last recovery that its process has accepted. A repetition needs three processes that accepted the receipt's, and no replica that reports different ledgers. The procedure for a fork restarts all five, and before that they report it.

Storing the replicas' nonces in the receipt was rejected. A recovery replaces them, so a command that lost its response would not know them.

## Test

`TestForkProcedureReinstatesARevocationIfAQuorumHoldsTheChosenBranch` fails without the fix. `TestSecondForkDoesNotPassAsARepetition` has each condition.

## Cost

The field `accepted_restart_term`. A repetition with `--source` exits with status 1 once three replicas have restarted, are down or run 36c4681. The error says that nothing is to be done without a fork.
