# Operators that send heartbeats but cannot deal

## Problem

Draws skipped only operators without heartbeats. With 9 of 300 that sent heartbeats and nothing else, 63% of the sessions had an absent member and became disputes. A key then cost 233 ms of CPU instead of about 70, a third of it on the five replicas.

## Decisions

The options were compared on paper.

| question | chosen | rejected |
|---|---|---|
| How followers learn whom to probe | From their own ledgers: the members without an acknowledgement in a disputed key, or without a header in an abort. No new message, and a new leader already knows | A list from the leader: it needs a message, and the state is lost with the term. Probing everyone: more idle traffic |
| What makes an operator offline | Three replicas' own probes, unanswered for 3 s, in the existing record | Missed sessions: a coordinator or a runner can omit any member |
| What the probe exercises | The operator's event loop, and the lookup of the epoch secret that draws name | A real dealing: a millisecond for each of 50 probes a second, and so a quota. A liar passes either, and a dealing needs nothing else that can fail. A proof that the replica verifies: the same |
| When an operator stays silent | Only if it lacks that secret and has no later one | Also after a fork, when it stops dealing: a leader chooses who sees the fork, and could then choose whom draws skip |
| How often | Every 100 ms until an answer, and then not for 3 s | At every missed session: liars that answer would cause thousands of probes a second |
| When an offline operator returns | At its first answer, even if it was offline for lack of heartbeats. A new link is probed at once | At its first heartbeat: each new leader would return every broken operator for 3 s |

The rule that [refuses draws](independent-followers.md) now counts an operator as answering only if it answers both kinds of probe.

## Result

Three alternating runs of 30 s on 32 cores that ran nothing else, with 300 operators and 70% secp256k1, from `scripts/measure.sh mixed 9-silent`. b4696d1 also has the new scheduler and cheaper disputes. They cannot have added much, because only 1 to 6 sessions of a run were still disputes.

| build and workload | thousand keys an hour | CPU per key, ms | disputed sessions |
|---|---|---|---|
| cb8afe3, 9 silent | 445; 467; 492 | 242; 233; 220 | 63% |
| b4696d1, 9 silent | 1,393; 1,372; 1,429 | 69; 70; 67 | below 0.1% |
| b4696d1, all honest | 1,385; 1,386; 1,415 | 69; 69; 68 | below 0.1% |

The medians' ratio is 2.98, against a target of 3. The degraded pool runs at the healthy rate, so the rest must come from cheaper honest keys. The 10 s of warm-up hide the first 3 s, in which sessions are still disputes.

## Limits

- The testbed's `silent` operator ignores probes by definition. The real faults that a probe finds are narrower: a missing epoch secret, or a process or proxy that passes heartbeats and drops requests. An operator that reaches the replicas but no coordinator answers, and still turns its sessions into disputes.
- A liar answers probes, as `selectively-silent` does. The runner's list of members that ignored their last sessions was meant to go, but it stays for those, and for offline operators that draws cannot skip.
- Skipping a fifth of the pool, all honest, raises the odds that 11 liars hold 11 seats of a new key from 2.3e-12 to 2.8e-11. An attacker could already cause that by cutting those operators off.
