# The procedure for a fork reinstated nothing if three disks held the chosen branch

## Found by

A model that tested recoveries. It was reproduced with real processes, on five rolled-back disks.

## Symptom

`recover --from-backup --source NAME --accept-loss` exited 0 and said that the referee needs no recovery. A tenant that the abandoned branch had revoked stayed valid, and creates were not suspended for its lost keys. The command did list the revocation and the key. After a first fix, it still exited 0 after an earlier recovery, and for a key whose record had reached no operator.

## Cause

The manual said to start all honest replicas of the chosen branch on their disks. Three such disks rejoin by themselves, and only a recovery reinstates records.

## Fix

The procedure starts at most two disks, which never serve before the recovery. With `--source`, the command fails on a serving referee, unless it repeats a recovery of its own profile. To tell, it stores the source, the restart term and the accepted list in a `.recovery` file before it sends a recovery. A repetition has the same source, comes within four hours, finds that term in the ledger, and lists nothing new. A run that sends a recovery also fails if the referee then serves without it.

| tried or rejected | why not |
|---|---|
| Start a recovery on serving replicas | They could not tell it from [a late repetition](repeated-recovery-restarts-on-serving-referee.md) |
| Infer a fork from the listing, which was the first fix | It erred in [both](fork-check-passes-with-loss.md) [directions](source-reports-false-fork.md). A session that aborted on this branch and issued a key on another looks like an ordinary abort |
| Accept what operators mark as abandoned | They mark only from version 5, only after their replay, and also after `choose-branch`, which suspends no creates |
| Always fail on a serving referee | A repetition after a lost response must succeed |

A second fork within those four hours needed [a further condition](second-fork-passes-as-repetition.md).

## Test

`TestForkProcedureReinstatesARevocationIfAQuorumHoldsTheChosenBranch` fails without the fix, also in its last step, which follows an earlier recovery. `TestOnlyARepetitionSucceedsOnAServingReferee` has each condition. `TestRecoveryFromASourceFailsIfTheReplicasRejoinWithoutIt` lets the replicas rejoin between the validation and the request.

## Cost

A repetition exits with status 1 on another profile, after four hours, or if late operators have added to the list. So does `--source` on a cluster without a fork. The error says that nothing is to be done in those cases. Three replicas always copy the ledger after a fork.
