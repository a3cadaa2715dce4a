# Two paths, and nothing between them

> **Superseded in part** by [workers](workers.md): there is one path, without coordinators.

> **Superseded in part** by [one-deadline](one-deadline.md): the timers, and the leader as the only runner of disputes.

## Problem

The starting design let a coordinator propose any t or more dealings after a grace period, and propose again when a dealer was ejected. Each extra case is state in the least trusted role, and gives that role a choice of dealers.

## Decision

A certificate needs all n dealers and all n endorsements. Every other case is a dispute that the leader runs.

| option | silent members | coordinator's power |
|---|---|---|
| Propose t or more, then wait for n endorsements | two grace periods before the dispute starts, since a member that does not deal does not endorse either | can drop up to 10 honest dealers |
| All n or dispute (chosen) | one grace period: 75 ms + the 250 ms complaint window, which `TestSilentMembersAreExcludedButNotEjected` pins in virtual time | none |

The price is that an ejection turns the open sessions of that operator into disputes: a tenth of those in flight, once per ejection.

## Related choices

- **Timers scale with the t-th answer.** The honest members alone supply t answers, so liars can delay that point at most to the slowest honest member. A timer based on the last answer would be theirs to stretch.
- **A member with evidence leaves the offender out of its acknowledgement**, instead of withholding the whole acknowledgement until the verdict. The leader holds the session while it judges, and a dealing without that member's acceptance cannot qualify before the complaint window ends, so the guarantee is the same with less member state.
- **Proofs of possession are half-aggregated** in the record. With 31 separate proofs a unanimous record has 9,815 bytes (computed), which leaves no room for indexes under 10 KB. It has 8,824 (measured).
- **Descriptors carry every member's public keys**, 3 KB per request. Operators then need no registry, and evidence is self-contained.
- **A reshare descriptor carries three replica signatures** instead of a checkpoint with an inclusion proof and the pool snapshot for the draw. An operator cannot recompute a draw without the whole registry at that position, and for that it would rely on the same three replicas.
- **Redraw under overload.** When a failure domain of 30 operators fails, 96% of open sessions have a member in it (computed). Disputing them all costs ten times a new session, so a queued dispute with an offline member is aborted. Liars could use this to ask for another committee, so it applies only when disputes are at their limit and only to a request's first attempt: at most a factor of two on the draw's odds.
