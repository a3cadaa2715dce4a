# Evidence for a refused proposal

> **Superseded in part** by [workers](workers.md): there are no proposals; the runner sends a member the bodies.

## Problem

A joint proposal holds sums and headers, so a member that finds its share invalid cannot tell which dealer cheated. It got the bodies only in the dispute. A dealer that fell silent escaped whenever the coordinator's copy was dropped first: after a leader change, a coordinator's crash or a redraw.

## Options

Sizes are computed for 21 of 31.

| option | cost per honest key | outcome |
|---|---|---|
| Bodies in every proposal | 1.7 MB | Protocol version 1 did this |
| The coordinator answers a refusal with the bodies | none | Built. Alone, it loses them if the coordinator crashes within one round trip |
| The coordinator first sends them to the leader | 60 KB to the busiest replica | Both can restart together |
| The coordinator first sends them to a follower | 60 KB, spread over four replicas | Built as well |
| The coordinator writes them to disk | a sync | Coordinators have no state |

Both holders repeat the bodies when a member that refused reconnects. That needs no confirmation, and also covers a power loss before the member's outbox is synced. The message includes the signed descriptor, so a restarted member can judge it after the session has closed.

## Limits

A coordinator keeps its latest 512 proposals, and a follower 128 per coordinator that were not unanimous. A member that is down for longer gets no evidence. A coordinator that colludes can withhold the bodies; its proposal then proves no more than one that it forged itself.
