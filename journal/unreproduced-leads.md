# Suspected faults that no attempt has reproduced

| suspicion | attempt | result |
|---|---|---|
| An operator that reaches one follower only makes it refuse all draws | `TestOperatorsThatReachOneFollowerEachStopNoSession`, with one to four such operators, and up to one stopped follower | That follower refuses, as designed, but every create and reshare succeeds. The others suffice, and once two followers report, the leader records the operators as online. With two silent followers, [a reshare waited](bugs/reshare-waits-for-approval-forever.md) |
| The coordinator sums a dealing without checking its body digest | `TestCoordinatorSumsNoBodyThatDiffersFromItsHeader` | True of 36c4681, and removed with [the basis of an endorsement](endorsement-basis.md). The test fails without that check. The dealer still causes a dispute without evidence, as silence does |
| `admin submit` of an admission exits with status 3 after a refused certificate | The end of `TestProposalWithATakenNumberIsNeitherSignedNorSent` | The status is 1. The command no longer reads the cluster's status |

The floods of `ShareConfirmation` and `LateHeader` are [fixed](bugs/query-burst-exhausts-replica-memory.md), and so is [the approval without a timeout](bugs/reshare-waits-for-approval-forever.md).
