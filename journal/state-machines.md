# The referee as state machines

## Problem

`referee.Node` and `leader` had 44 fields and 93 methods. Eight more types embedded them and wrote each other's state, and 11 of 33 files imported protobuf or the API server. Callbacks re-entered their callers, and each checked by hand whether its term had ended. A dispute's round was implied by flags, and the predicate `hasExpired` set its timer.

## Options

Only the last was built.

| option | judgment |
|---|---|
| Separate packages that call each other through interfaces | Keeps re-entrancy, and hides shared state behind getters |
| One `Step(event) []Effect` per machine, with every result as an event and a central switch | Needs a correlation table per timer, proposal and offload, and every feature edits the switch |
| Typed subscriptions; effects as data, executed after the step; continuations inside effects | Chosen. A feature adds one line outside its package. Effects hold closures, so they cannot be serialized |

Effects run depth first, which preserves the order of the direct calls that they replace. A machine that needs another's state keeps its own copy from events. The end of a term drops its machines' timers and continuations in one place.

## Evidence that no message changed

The simulation's trace digest covers the time, link and bytes of every message. Seeds 1 to 24 were compared with the code before the change.

| step | equal digests |
|---|---|
| Renames, package `record`, the split of `dkg`, explicit dispute rounds | 24 of 24 |
| The split of `referee`, first attempt | 20 of 24 |
| The same after one fix, with package `validity` | 24 of 24 |

The four differences were a real defect: `sessions` never published `RequestAdmitted`, so repairs did not yield to clients. No unit test failed, because the repair test supplies that event itself. The first guesses, a changed order of random reads and an earlier `IsSettled`, were wrong. An event without a publisher compiles, so test machines together, with `refereetest`.

The simulation does not reach the API server, status or metrics, so the digests say nothing about them.

## Decisions

- Evidence (`dispute.Judge`) is separate from closing sessions (`dispute.Arbiter`). They interact only by holding and releasing a session, so they can run on different replicas.
- One `refusal.Error` passes from a machine through the relay to the API server. The protobuf detail and the SDK's error are public, and `ledger.Rejection` is deterministic state, so those stay.
- The representations of a key that remain are public (API, SDK, export, checker report) or stored. Only the code that converts between them was merged.
- Sessions of protocol version 1 were deleted: version 2 does the same with less work ([joint-check.md](joint-check.md)), and both have the same records. Version 3 gates new ledger rules on the highest version ever selected, which the stored head already had.

## Dependencies

`machine.Context` gave all 36 machines the signing key, the VRF keys, the vault hash key and every ledger query. Nothing showed which of them could sign.

| option | judgment |
|---|---|
| One `Context` per machine | 36 constructors, although the machines of a package share helpers and queries |
| A struct per package that copies the view's fields | No change to call sites, but a copy per read and a second representation of a view |
| One `Context` per package, with a `Ledger` interface and only its keys | Chosen. `machine.Scope` keeps the lifetime and the effects, and `referee/machines.go` shows who gets which key. A new query costs one line |

Erasure, outcomes, possession checks, recovery data, repair, verdicts and the ticker turned out to need no key, and the authority machines no signing key. The simulation's sorted logs of seeds 1 to 12 were equal before and after each of the first two steps.

An event that only the replica and one package use is declared in that package. An event between two packages stays in `machine`. Declaring it at its publisher would make machines import each other, and `pool` and `possession` publish to each other.

## One collector of signatures

`quorum.Collector` verifies a replica's signature under its current key, keeps one statement per replica, and lists them in signer order. Requests, retries and timeouts stay with each machine, because they differ: a closing is reported periodically, a verification is hedged, and an observation is requested when a suspicion changes.

Checkpoints do not use it. They keep a window of sizes per replica, and verify only as many signatures as a quorum needs, inside `validity`, which alone may construct a certified checkpoint.
