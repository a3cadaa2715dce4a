# Review against one compromised replica

## Problem

Certified records, two verifiers and confirmed transfers were each built and tested alone. A language model that wrote none of them read the handlers of replicas' messages and the ledger's transitions against the goal in [security.md](../docs/security.md#one-compromised-replica).

## Faults

| fault | fix | rejected |
|---|---|---|
| Apply did not verify an abort's headers, but the checker did. One forged header made every later export invalid and every later backup unrestorable | Apply verifies them from version 3 | Relaxing the checker: the forged header would also mask a dealer's equivocation |
| An operator that had not stored a share yet believed one replica's "no such key", and admitted a loss to honest challengers. Three such keys make it lost and vacate its seats | It believes only the challenger or the challenged record. Silence after a query for that record does not count | Two answers: a leader can keep a second replica behind |
| A replica names the caller of a forwarded request. With an administrator quorum of one, it could start a lossy recovery on a peer, which then copies one replica's state unconfirmed | Methods that are never forwarded refuse forwarded callers | Clients signing every request: it breaks curl |
| A leader could assign a dispute with a future session's ID and a larger committee. Its timeout made the next leader panic | An abort must match the session's context | Checking assignments against the ledger: a follower may not have applied the opening |
| A replica signed records up to 200 ms before they were durable in its state. After a power loss, a leader could replace them | It syncs first, on all three paths that sign. That puts one more sync on each key's latency; the cost is not measured | Storing the commit index in the log: the same sync, and a new format |
| An abandoned branch stays certified, so one replica could stop operators after every choice | After a resolution, a fork needs two sources | A branch number in checkpoints: it changes a signed encoding |
| A leader can give followers different entries with one index and term, and no replica noticed | Status compares the roots that peers sign | Stopping: one false signature would stop a replica |
| A recovery's authorization could be replayed for four hours | It lists each replica's single-use nonce | Storing used ones: recoveries follow lost disks |
| The SDK compared committees with a descriptor that lacked its version, and refused every version 3 secp256k1 key | It uses the real session | |

## Wrong guesses

- Guarding the certification machine seemed to be enough for durable signatures. The API and the outcome stream of earlier releases sign the same digest.
- Dropping evidence against keys that were never admitted seemed to be a safe bound on an operator's outbox. But a leader can keep two replicas behind an admission, and those three would confirm it. The outbox stays unbounded against forged sessions.

## Second pass

| fault | rule | rejected |
|---|---|---|
| Forged descriptors evicted or replaced a member's sessions | A quota per replica that refuses and never evicts. Sessions with one ID coexist | Evicting within the quota: a leader would evict its own real sessions. A second signature: one more round trip |
| Invented culprits filled the outbox | 256 per replica and process; further evidence waits for the outcome | Operators hold no registry to check admissions against |
| A replica could flood an operator | A rate limit. Confirmations run inside the loop, where each was an unbounded goroutine | A limit on CPU time would slow an honest leader at saturation. The effect of a flood within the limit is not measured |
| A leader kept an operator lost | After 10 s of answers, followers check its shares, and then treat it like an omitted return | |
| Four operators that each answered one follower stalled every key: all followers refused draws, and no two reports agreed | The leader acts once any two followers report | |
| A replica that was only cut off revealed the offsets of running sessions to an administrator's inventory | It must see three replicas that wait to rejoin | Never revealing them: a lost key whose opening the backup holds needs its offset |
| An invalid record from before version 3 blocked restores | A restore lists it. The checker of exports still fails | |
| A backup with forged owners or recovery data was recorded | The command checks them against the entries, with one salt per vault from the replica | Sending the vault hash key, which would outlast an administrator's term. A second download |
| An opening dated in the future prevented reshares | It counts as old | |

A misdated record can still apply an expired action. Monotonic record times would let a leader expire every action for good with one future date. Replicas' signatures of the time need a new record kind for every consumer of actions. The leader could have applied the same action before its expiry.

## Honest replicas and the quota

Another model asked whether honest replicas can reach the quota. Tests showed two ways.

| fault | fix | rejected |
|---|---|---|
| A dispute update that its outcome had overtaken reopened the session until its expiry. After 2,048, the member refused new sessions of that replica | Such sessions get half of the quota | Refusing them all: a restored ledger can reuse a session's ID and index |
| The leader's bound was 4,096. With 2,500 requests and a stalled member in a small pool, it opened 2,048 sessions in virtual time | It opens 1,024 per average operator | A larger quota, which a faulty replica could fill with forged sessions |

The bound is an average: reshares that share their old holders load them more. The rate limit only delays messages.
