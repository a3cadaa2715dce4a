# Independent check of the promises

The testbed shares its authors and its assumptions with the product. So the promises were also model-checked: a
language model that did not write the code listed them, wrote its own recorder and checker, and ran them against real
processes. This is testing, not formal model checking, a proof or an external audit.

**At 99bd933, after the last fix, the whole check found no violation.** It took 422 s on 32 cores.

## Promises

Numbers 1 to 7 are the product's requirements, and the others come from the manual.

| | promise | check |
|---|---|---|
| 1 | A key is issued only once it is recorded with at least 21 dealers | Each acknowledged key is in the final ledger, at its index, with those dealers |
| 2 | It never changes or disappears | All responses for one generation are equal. None says "not found" afterwards |
| 3 | Every honest member holds a valid share | Every key's stored shares interpolate to degree 20 and to all 21 commitments |
| 4 | Only stored, signed evidence ejects. Crashes, slowness and accusation floods never do | Each verdict has a provable cheat by that operator in that session, and both offline checkers convict it |
| 5 | A dealer of an invalid share or conflicting messages is disqualified, and soon ejected | It is not qualified, also in reshares, unless each victim had a fault within 2 s. It is ejected within 10 s of fault-free time, and is not drawn again |
| 6 | No wrong or partial key. Each has its own draw and session, after the request | Responses match records. No committee repeats. No opening record precedes its request |
| 7 | Verdicts have one order, and each read shows all acknowledged ones | Each list is a current prefix of the final one. Watches yield each once. The five ledgers agree |
| 8 | Reads are linearizable on every replica | No superseded generation, and no gap in a page |
| 9 | Creates are idempotent, and another curve is an error | Creates race on two replicas, with equal and different curves |
| 10 | Nodes return from old or empty disks unattended | Ready within 60 s. None exits by itself. Every vault gets its key |
| 11 | A replica can move while others keep its old address | The leader and a follower move under load |
| 12 | A restored replica loses nothing. After a total loss, lost keys are listed and exportable, and pinned clients refuse the ledger | The procedures of the referee guide |
| 13 | A reshare keeps the public key, and old shares are erased | Operators list exactly their current shares |
| 14 | The SDK retries through failures, and errors are the documented ones | Under faults the API returns only retryable codes, and no SDK call fails within 90 s, except for curve conflicts |
| 15 | A ledger export verifies offline | A second Merkle root and signature check, and `keyforge-verify` |
| 16 | Tenants see only their own vaults, and revocation holds | Tenants share vault IDs. One is revoked while a follower lags |
| 17 | `share export` finds a key that was issued a moment ago | A member is asked right after the response |
| 18 | Keys with fewer than 26 live holders are repaired | None remains after the ejections |
| 19 | Ejection takes 1 s, failover 3 s, and a total restart 10 s, at most | One scenario, with no other cluster of the check running |

## Method

The checker is a Go program outside the repository. It imports only the SDK, decodes the ledger from
[formats.md](../docs/formats.md), and interpolates with `math/big`, filippo's edwards25519 and dcrd. Its ordering rule
spans all vaults: a response must show the ledger at or after the highest index that any client had received before
the call. It detected all 37 wrong responses and shares that were planted in its own input.

Every part has 300 operators, 5 referees, 4 coordinators and both curves. The first three start with `keyforge dev`, and
record the JSON API of each replica without retries, the SDK and the CLI. Their proxies cut replicas from each other,
also in one direction, while clients still reach them; the testbed's partitions cannot. Faults of replicas overlap
those of operators and coordinators. They include a kill of every process with one old and one empty referee disk, and
a rollback of two of the only three replicas that hold the newest records. The last three parts are new testbed
scenarios, whose histories are checked again after `keyforge dev` has resumed the cluster.

| part | keys | reshares | responses | shares | faults | verdicts |
|---|---|---|---|---|---|---|
| 13 operator and 6 coordinator behaviors | 2,394 | 1,684 | 107,916 | 74,214 | 42 | 28 |
| The same, mostly in reshares | 272 | 3,218 | 120,662 | 8,432 | 41 | 28 |
| Moves, restores and recovery | 5,781 | 1,266 | 88,282 | 179,211 | 31 | 0 |
| Silent, flooding and late members in every committee | 310 | 7 | 16,736 | 9,610 | 15 | 0 |
| Cheaters in reshares, slow followers | 412 | 105 | 47,648 | 12,772 | 19 | 13 |
| Time limits, at 40 creates a second | 1,295 | 0 | 11,494 | 40,145 | 4 | 4 |
| total | 10,464 | 6,280 | 392,738 | 324,384 | 152 | 73 |

Responses include 15,040 refusals and connection errors, and count each key of a page or batch. Faults include 18
pauses for copying disks. Followers relayed 13,627 keys, and the leader delegated 8,934 verifications. At least 3,157
generations came from disputes. Twice a dealer qualified with invalid shares for absent members, which
[security.md](../docs/security.md#limits) allows; it was ejected, and the members had valid shares.

In the last part, the slowest ejection took 169 ms, the slowest create during failovers 367 ms, and the total restart
1.6 s. The other parts share the machine with one or two more clusters, and were much slower: an ejection took up to
5.2 s, and the fourth part built a backlog, with a median of 18 s and a maximum of 58 s. That backlog was not served in
order of arrival, probably because each new leader rebuilds the queue from retries. No promise covers that order.

## Every failure

None was traced to the product, and no product code changed because of this check.

| commit | report | cause | fix |
|---|---|---|---|
| 2241cdc | A replica never returned from a pause | It ended during SIGSTOP, when it cannot exit by itself, and as the shell that had started the checker exited. The signal was not recorded, so the cause is inferred | The checker detaches nodes from its process group, and logs each exit status |
| f9c9cd3 | `verdict list --follow` printed 14 of 28 verdicts, without an error | The previous fix let the checker's threads exit, which sends a parent-death signal. The output stops at such an exit. Also inferred | The checker starts it from a permanent thread |
| 4bd0715 | An equivocator was qualified in a reshare | The rule was wrong. A late coordinator signed the second dealing 129 ms after a client had received the key. The dealer was ejected | A cheat that is signed after that moment requires ejection only. A second model reviewed the change |

None recurred: not in the whole check at 7870ae6, which preceded the third, nor in the first three parts with new seeds
at 150ae25 and 99bd933, nor in the final run. The third's seed was not repeated; a seed does not fix the scheduling.

## Not checked

- Power loss, because SIGKILL keeps unsynced writes. Full or corrupt disks, and clock jumps.
- Several machines, packet loss, runs of more than a few minutes, and the figures of performance.md.
- Secrecy, key bias and the soundness of the proofs. The evidence checkers are the project's own.
- New ways to cheat. The cheaters, and their log of what they did, are the testbed's. `garbage` was not run.
- Whether outcomes were abbreviated and grace periods skipped. The loads meet the conditions, but only results were checked.
- Admission, retirement, epoch erasure, possession checks, key exports, upgrades, bulk creation, gRPC and the console.
