# Suspected faults that no attempt has reproduced

| suspicion | attempt | result |
|---|---|---|
| A one-way cut between the leader and the coordinators stalls signing for longer than promised | Real processes, with packets dropped in each direction in turn | The first signature took 5.9 to 7.3 s, and the next 0.1 s, with the cut still in place. A silent link closes after 4 to 5 s, and another replica then relays it. No request failed, and no document bounds a signature's time under a fault |
| An erasure that lags by a minute breaks a promise | Calling `sweepClosedKeys` in the operator's fixture, before and after its outcome stream had caught up | An operator that is behind when the permission arrives does not ask about closed vaults. By reading, it does when the leader repeats the permission, within a minute. The secret is only kept longer, and no document bounds that time. Not run with real processes |
| An operator that reaches one follower only makes it refuse all draws | `TestOperatorsThatReachOneFollowerEachStopNoSession`, with one to four such operators, and up to one stopped follower | That follower refuses, as designed, but every create and reshare succeeds. The others suffice, and once two followers report, the leader records the operators as online. With two silent followers, [a reshare waited](bugs/reshare-waits-for-approval-forever.md) |
| The coordinator sums a dealing without checking its body digest | `TestCoordinatorSumsNoBodyThatDiffersFromItsHeader` | True of 36c4681, and removed with [the basis of an endorsement](endorsement-basis.md). The test fails without that check. The dealer still causes a dispute without evidence, as silence does |
| `admin submit` of an admission exits with status 3 after a refused certificate | The end of `TestProposalWithATakenNumberIsNeitherSignedNorSent` | The status is 1. The command no longer reads the cluster's status |
| Two running replicas and three empty disks serve without `recover`, and lose keys | 600 seeds in the replication harness that wipe three disks in turn, under load, partitions and message loss. Fork seeds 8388 and 9873, with a minute's wait before the recovery | 124 of 480 seeds served, and none lost a command. The [rejoin by fence](rejoin.md) allows that if two replicas were down before the third stopped, because the running two then hold every commit. None of the 120 seeds that restart all five served, and neither fork did. The fork procedure stops all five |
| `status` hides the keys beyond the tenth that block a retirement | By reading `formatExamples` | It prints the full count, and ends a shortened list with "and others" |
| An offline recovery key cannot outrank a lost link | By reading `enrollSpendingKey` | Confirming the active key with the public recovery key asks for no signature, by design: every host repeats that command unattended. Enrolling a new spending key signs offline, and its link outranks the lost one |
| A slow operator is recorded as lost after repeated reshares | Real processes, with five of 31 operators paused most of the time: 400 reshares of six keys beside 1,139 possession checks. Then eight reshares that a recovery lost and that were repeated while those five were paused, with 91 checks as they returned | No holder failed a check, and none was recorded as lost. A lookup follows a read barrier, silence is no failure, and the check of a superseded generation blames nobody. Slow links were not tried |
| A flipped digit of an epoch's number in a key file registers an old secret as a new epoch | Real processes, with the number changed from 1 to 3 while the operator was stopped, and while it ran. `TestEveryChangedDigitIsDetected` changes every digit | The checksum covers the numbers, and every reader checks it. The stopped operator refused to start. The running one rewrote the file from memory, and its next epoch had a new secret |
| A qualified dealer that poisons a reshare keeps its absent victims from their shares, or is not ejected | Real processes, with `poison-absent` changed to justify a reshare, and five absent members. Four runs on both curves, one with emptied disks and one with a further reshare before the return | The dealer qualified, and was ejected within a second of the victims' return. The key then passed `key check`, and was combined, from 21 holders that included all five. The testbed's own `poison-absent` still withholds that justification |

The floods of `ShareConfirmation` and `LateHeader` are [fixed](bugs/query-burst-exhausts-replica-memory.md), and so is [the approval without a timeout](bugs/reshare-waits-for-approval-forever.md).
