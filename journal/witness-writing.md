# Writing segments, and what waits for them

## Problem

A replica signed a checkpoint as soon as it had synced the entries, so the loss of three disks could undo what clients had seen, and a compromised leader could have two branches certified. The reviewed design has operators [witness](../docs/witnesses.md) entries first. This entry covers the replicas' side, and where it departs from that design. The [model](witness-model.md) checks the rules for safety. Most departures concern liveness, which it does not check.

## Encoding

`BenchmarkEncode` on an EPYC core, beside other work, before the witness's key was added to each leaf:

| witnesses | k | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|---|
| 31 | 1 | 0.09 ms | 0.3 ms | 6 ms |
| 40 | 3 | 0.25 ms | 2.6 ms | 34 ms |
| 63 | 9 | 0.37 ms | 3.5 ms | 20 ms |

A replica hashes n/k times the plaintext, except with k = 1, where all pieces share one buffer and one hash. All five replicas encode every segment, outside the event loop. The design allowed 4 MiB per segment. With 35 witnesses, its pieces would take 70 MiB, and one piece would exceed the 1 MiB at which a link is skipped. So the leader stops at 512 KiB, and the format's limit is only for a single large entry.

## Departures from the design

| design | problem | choice |
|---|---|---|
| A leaf is the piece | A witness does not know its index. One replica could send every witness the same piece, and W acknowledgements would decode nothing | The leaf includes the witness's key. Returning the index in the acknowledgement also works, but lets a wrong piece occupy the store |
| Segments hold all recovery data | Replicas keep released data only until a backup, and a rebuilt one may lack it. Their headers would differ when they witness old entries again | Segments omit released data. If a release falls between the leader's read and a follower's, the leader encodes again after 5 s |
| Adoption and the check after a start use two peers' checkpoint signatures | A signature names no term, so the recovered replicas' signatures of a common prefix would pass a lost machine's check. A replica that has not passed it signs nothing, so the leader would not know its size | A `WitnessedPrefix` message with the term, on the authenticated link. It adds 20 small messages per segment, beside 5n acknowledgements |
| A new leader starts at its witnessed size | If only the leader has received the acknowledgements, no follower can continue there, and one peer is too few to adopt from. The cluster would stop for good | The leader starts again at the size that two followers have, after 750 ms. Starting there at once would let two emptied followers cause witnessing from index 1 |
| Followers sign what the leader proposes | A leader could send overlapping segments until the witnesses have deleted what a restore needs | A follower signs each entry once per process. The leader realigns when its witnessed size lands inside one of its segments, which costs a round trip after some elections |
| `compareRoot` signs its reply under another tag | Nobody stores or forwards that signature, and the link authenticates the sender | `RootComparison` is unsigned. A replica also sends it for entries that it cannot sign. Otherwise a branch without witnesses would never be compared |
| Statement confirmations, clock readings and closing steps wait for their record | Each needs its own index, which several rows lack | They wait for the whole ledger, in `Scope.Send`. None is on the path of a key or a signature |
| Each stream message waits | Under load, that allows one message per segment | The first one waits. Every stream is a file whose content is fixed by then |

## Wrong guesses

- **That requests without a pin already waited.** They skipped certification altogether, so a plain HTTP client could read an uncertified key.
- **That the view bounds what a handler has read.** The store is written just before the view is published, so the interceptor reads the size inside the event loop.
- **That only outputs needed changes.** A holder's query for its own share waited for the whole ledger. Once an absence was recorded and could not be witnessed, the remaining holders got no shares, exactly when they matter. Such reads now wait only for their own records, and so do key exports and lists.
- **That the leader can tell absent witnesses from silent followers.** It sends no pieces, and after it encodes again it counts no acknowledgement. Followers now say that they await witnesses. That selects only the refusal's reason.

## Round trips

In virtual time with a 500 ms round trip, one signature took 2.5 s before and takes 3 s now: six round trips instead of five. The leader runs at most 256 signatures at once, so where distance bounds their rate, that falls by a sixth.

## A limit

Two signatures are enough for a witness. So a compromised leader that gives one follower another entry can move the witnesses' heads to that branch, after which the other three certify nothing. Before, that follower withdrew and the others continued. Nothing acknowledged is lost, but it takes a recovery. A third signature would cost another round trip per key, and the leader could still divide the followers two against two.
