# Console and alerts

## Problem

An administrator needs to see whether keys are being issued, which failure domain is down, which keys that endangers, and why an operator was ejected. The first console (482dbea) had never been opened in a browser. It showed no health, failed without a quorum, plotted only the last 2,000 sessions, and searched only the oldest 200,000 sessions for low margins. 384f342 replaced it.

## Decisions

The alternatives were not built, except where a commit is named.

| question | chosen | alternative |
|---|---|---|
| Authentication | The administrator's certificate, through a loopback relay with a random token | Passwords or sessions on the referee: a second kind of credential to store and revoke |
| Source of the plots | The ledger: a binary search per bucket boundary, exact counts from closures, and at most 40 sampled durations per bucket | A ring buffer in the leader: empty after every restart or election, which is when it is needed |
| Margins | Every current key, at most 2^20 rows per page load, resumed by the next load | A fixed prefix (482dbea) is wrong once those keys are reshared. The leader's repair report ignores offline holders for 24 hours |
| Refresh | A script that updates the changed nodes, allowed by its hash | A reload by `meta` (384f342) loses focus, selection and typed text, and cannot mark its own data as old |
| Header | The worst of quorum, keys that cannot sign, issuing and any problem | `ready` alone (384f342) was green with every key below its threshold |
| Without a quorum | Availability is unknown | The last known values (384f342), which read as current |
| Narrow screens | Each row stacks its labelled cells | Tables that scroll sideways (384f342) hid their figures |
| Explaining a verdict | The evidence is judged again on the verdict's own page | Judging 50 verdicts at each reload (482dbea) |

An overview takes 45 ms on an empty ledger and 310 to 450 ms with 101,000 keys, all inside the plotted period, on a loaded machine. The plots' cost grows with the sessions in the period, not with the ledger. A day at a million keys an hour would exceed the relay's default timeout in the 24-hour view.

## Rendering and the operator's memory

Operators run the same program, and most of an idle operator's resident size is the mapped executable. `html/template` (384f342) calls methods by reflection, which makes the linker keep every exported method. gomponents escapes text without reflection, and a test keeps reflective calls out.

300 idle operators, three alternating runs of each build, in MiB:

| build | program, MB | largest peak | mean resident | mean anonymous |
|---|---|---|---|---|
| `html/template` | 44.5 | 30.8-31.4 | 30.2-30.3 | 6.6 |
| gomponents, and 88 KB of patterns compiled lazily (chosen) | 37.3 | 27.8-27.9 | 27.3-27.4 | 6.4 |
| The same, with `debug.FreeOSMemory` after 4 s | | 27.6-27.7 | 26.4-26.5 | 5.5-5.6 |
| The chosen one, built with cgo | | 32.9-33.0 | 32.3 | 6.5 |

`FreeOSMemory` was not kept: it hardly changes the peak.

## What the screenshots showed

- The two plots were misaligned when one legend wrapped, and "margin 5: 1" was unreadable. Both were changed.
- With five failure domains, two ejections and one domain offline, 5 of 765 keys had 20 online holders. The cap of 10 members per domain leaves no room for another absence. With ten domains, 30 of 101,175 keys reached the cap in the failed one. The deployment guide now recommends ten.
- With 300 operators, of which 99 had old key files, the header counted 69 keys that could not sign, but every one of those operators was green. They now have their own state, and the count says "at least". With 560 keys, pages took 83 to 159 ms on a loaded machine, and 2.3 s with three replicas paused.

## Slow operators

The status counted only exclusions. An operator that was paused for 150 ms at a time turned 8 of 8 sessions into disputes, dealt during each dispute, and so was never named. The leader now also counts the dealings that a coordinator's dispute request lacks. An operator that deals in time and acknowledges late is still not named.

## Alerts

The first rules had only been syntax-checked. `scripts/check-alerts` now causes each fault under a real Prometheus and Alertmanager, with shortened durations.

- The ejection rule compared with `offset 1h`, so it could not fire in Prometheus's first hour. It now uses the minimum over the hour.
- A dead node exports no `keyforge_ready`, so no rule covered it. Nor did any cover an offline pool or a leader that refuses sessions.
- The first fault for the operator warning, a stale key file, passed once and then failed. Reshares end that warning within 2 s, so the test now also stops enough operators to prevent them.
- A metric and a rule per status problem fell behind the code. Replicas now export every problem under its remedy, and one rule covers those that last an hour.
