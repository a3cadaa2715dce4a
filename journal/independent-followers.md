# Followers as independent witnesses

## Problem

The ledger needs three replicas to observe an absence, and the SDK needs two to agree on a read. Both count a follower as an independent witness, although all that a follower knew of the ledger came from the leader. A model's review showed what a compromised leader gains by sending two followers no entries:

- Operators refused the followers' stale ledgers and then ignored them, so the followers honestly signed "lost". With 30 liars of 300, 3 faulty seats of a key became 18, and with `lost_after` at a minute 30, which is the private key.
- The leader and one starved follower agreed on a stale read, and the SDK skipped a reopening or a cancellation as not needed.
- The leader kept observations from a real absence, and committed them 10 minutes after the return. Followers refused draws only 3 s after the record.
- A replica gave a signed authority change to operators only. The administrators signed another with the same number, and those operators never learned a later one.

## Decisions

The options were compared on paper. The chosen ones have tests that fail at cb8afe3.

| question | chosen | rejected |
|---|---|---|
| How a follower knows that it is stale | The largest size that two peers have signed. Replicas exchange those signatures anyway, so a read costs a sort of five numbers and no message | Asking peers at each read: one more round trip. One peer's size: a compromised one would block all reads |
| What a stale follower does with a read | It refuses once the leader's read index is applied, because an honest leader's index covers every signed size | Waiting, which needs a queue and a timer that only a dishonest leader would ever start |
| When a peer's size is forgotten | With its link; the peer repeats it on the next one | Never: a follower that outlives a restore would refuse reads until the ledger regrows. The latest signature instead of the largest: the leader can make peers sign any old size |
| Whom a replica believes absent | Only operators that it has itself found silent, disconnected or failing a proof. After any transition it probes, and withholds its signature for at most the 500 ms that this takes | An expiry on observations: ledger time is the leader's. Probing everyone always: 4 times the idle heartbeats |
| Silence in a possession check | No failure. A mechanism and an event are gone | Keeping it for current followers: a liar can answer checks anyway, so it only ever caught broken operators |
| How a change bypasses the leader | Each replica offers it to the leader for 2 s, and then adopts and announces it. Nodes pass on what they learn | Adopting at once: two administrators' concurrent changes would split honest replicas, where the ledger orders them |
| What the SDK can verify of a status | That two endpoints report it. It waits 100 ms more for a higher sequence | Proofs of the latest record: they show that a sequence exists, but not that it is the latest |

## Wrong guesses

- Watching the registry for absent operators seemed to be enough. One batch can hold an absence, a draw and the return, so no registry ever shows it. A replica now compares the indices of the last transitions.
- Only the verifier waited until it had applied a draw. A starved follower could still sign as the runner of a dispute.
- The leader acted only on two followers' reports. Once reshares are refused too, an operator that answers one of two remaining followers would have blocked them for good. With fewer than three followers connected, one report suffices.
- Reporting a refused session at once would let an operator that answers two followers abort other sessions, which the other two can sign. A replica reports a session a second after it refuses it.
- The first test of stored observations passed without the followers' check, because the test's leader runs honest code and refused the draw itself. It now hears nothing from the operator.

## A skipped operator that has left

In seed 116822, a starved follower received a draw together with the retirement of the operator that it had skipped. Followers judged no removed operator, so it signed the key. An operator is now judged once more, in the batch that removes it.
