# The procedure for a fork reinstated nothing if three disks held the chosen branch

## Found by

A model that tested recoveries. It was reproduced with real processes, on five rolled-back disks.

## Symptom

`recover --from-backup --source NAME --accept-loss` exited 0 and said that the referee needs no recovery. A tenant that the abandoned branch had revoked stayed valid, and creates were not suspended for its lost keys. The command did list the revocation and the key.

## Cause

The manual said to start all honest replicas of the chosen branch on their disks. Three such disks rejoin by themselves, and only a recovery reinstates records.

## Fix

The procedure starts at most two disks, which never serve before the recovery. With `--source`, the command fails and says so if a serving ledger lacks a record that no recovery explains, or a key or closing and has had no recovery.

Rejected: starting a recovery on serving replicas. They could not tell it from [a late repetition](repeated-recovery-restarts-on-serving-referee.md).

**Not covered:** if administrators start three disks anyway, after an earlier recovery, and the abandoned branch holds only keys or closings, the command lists those and exits 0. It cannot tell them from the keys that the earlier recovery has lost: operators mark those only from version 5, and only after replaying the whole restored ledger. Failing on an unmarked key would thus tell administrators who repeat a finished procedure to stop all replicas again. A fix needs the operators to report that replay.

## Test

`TestForkProcedureReinstatesARevocationIfAQuorumHoldsTheChosenBranch` fails without the fix. `TestOnlyALossThatNoRecoveryExplainsIsUnrecorded` covers the limits. The first test ends with the uncovered case, as an expected failure.

## Cost

Three replicas always copy the ledger after a fork.
