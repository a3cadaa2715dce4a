# Review of the secret weights, the overlapped timers and the workers' duties

A model that wrote none of it read the changes from 614f4cf0 to 9b458a57 in `crypto` (without `dkls` and the field's limb arithmetic), `spec`, the runner, the workers and the witnesses, and every changed test. It did not review pruning, object storage or the attestations of links.

## Found

Each had a failing test first.

| defect | cause | now |
|---|---|---|
| An accusation dropped an honest dealer | f members rejected one dealer, which then encrypted for them at once. They accepted it afterwards, so a member that was 500 ms slow became the recipient, and that dealer had no room for it | The recipients of an early request do not count toward that dealer's t acceptances |
| Faulty members caused another draw in a busy cluster | One went offline and the others withheld their acknowledgements. The runner awaited them before it verified its batch, and counted the honest members in that batch as silent. They had answered in 700 ms | An unverified answer is no silence |
| So did a cheater with a slow victim | An invalid acknowledgement counted as a refusal, and the victim's second answer had no time of its own | Its timeout starts with the bodies, and a held session reports nothing. The price: members that forge an acknowledgement count after 1.6 s, like silent ones |
| At high rates, a second dealing ejected nobody | A worker showed its unused dealings to the members, who check only their shares, and then dropped them. [The argument](replica-traffic.md) assumed that the runner had validated them, and overlooked the comparison with the record | The runner validates all that it holds. The replica gets each header that no member has answered, without the body |
| A worker can delay every certification by up to 600 ms | Only a timeout costs a follower its assignments | **Open.** The leader cannot tell a slow sender from a slow cosigner, and excluding both for noise would bring back the proposals at the highest rate |

With these fixes, `TestSearch -strategy-count 120` still gives the [same six maxima](serial-timers.md), and excludes no honest dealer.

Two limits in `docs/security.md` had become too narrow. A follower or a worker can now have any session that it runs drawn again, within the 16 draws. A leader gets two divisions of the same entries from each follower.

## What held

- **Secret weights.** They come from `crypto/rand` per combination, and no test follows a failure. Members that know them do pass, and after a failure they do not.
- **Small-order components.** Equality ignores them, and no encoding depends on a secret weight. Sixteen verifiers build one record from dealings and a combination that have them.
- **Hints** are checked against the curve's equation, and fall back to decompression.
- **Unreduced shares.** After s steps with a factor below 2^b, the sum is below 2^(256 + b·s), also when it starts from a reduced value.
- **A member's combination** reveals only multiples of pad·G, which the ciphertext and the commitments already give.
- **Complaint windows** still start with the bodies and derive from q. An unsent body keeps its window open.
- **Certificates** need a correct signer, W signatures of the ledger's own set, the replica's term and both roots, and count only without a gap.
- **What a worker sees:** a segment's ciphertext, and outcomes that are certified.
- **The budgets of audits** break no promise. A dealing beyond them is in no key, and the member whose budget it exceeds has not checked it. A member judges each share that it does check. So an invalid share for a member that stays unresponsive can go unpunished, as `docs/security.md` says.

`simulate --separate-workers` ran seeds 7001 to 7060 three times after the fixes, with `--disaster --lying-replica`, `--fork` and `--lying-replica`, without a violation. The first had 16,394 certificate messages and 3,357 relayed outcomes. No simulated liar forges a certificate beyond random mutations, so three mutants of its checks must fail a deterministic test.

## Mutants

Of 13 removed checks, seven failed a test. Three more do now: a second test of combinations after a failure, the signing key in the cache of credentials, and a follower's check after its start before it signs an assignment. The other three are redundant:

| check | why |
|---|---|
| A certificate's end within its set | Its correct signer has checked that |
| An assignment's term | The follower signs its own term |
| The sender of a relayed batch | Another worker lacks the stream's random ID |

## Replaced tests

| test | result |
|---|---|
| `TestMessagesAreDeferredOnlyUnderLoadAndKeepTheirOrder` | Its successor checked only the order. Restored as `TestFollowerDefersARequestOnlyUnderLoad` |
| The simulation's honest ECDSA coordinator | The promise does need one. But the first coordinator stopped mutating even if the second was honest. It now stops only if both cheat |
| `TestThreeSitesCauseNoDispute` | The runner had been given the round trips. The earlier workload is back as a second test |
| `TestOverdueWorkOfAnIdleClusterBlocksOnlyItsOwnFlow` | It had been narrowed to refusable work, and covers sessions again |
| `TestSeedsKeepPromises`, `TestMessagesOfOneReplicaAndOfFaultyWitnessesStopNobody` | They now require relayed segments and outcomes, and send the new messages |
| The model's tests of a slow machine and of a noisy fleet | **Weaker, and not restored.** With the [higher goal](admission-goal.md), their p99 limits rose from 0.85 to 1.1 s to 1.1 to 1.8 s, and from 1.3 to 1.4 s. The required goodput rose too. `TestKnownIssueSlowMachineLengthensTheTail` keeps 1 s |
| The mutant without the check after a start | No seed catches it, since the lease repeats the check. A deterministic test does |
| Heartbeats, joint retirements, the order of repairs, ECDSA setups, the secp256k1 field | They follow a changed design, and are as strict |
