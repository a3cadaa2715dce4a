# No work for a replica that has not caught up

## Problem

On a fleet at 360 keys a second, killing two replicas cost at most 1.9 s, but [their return](where-the-time-goes.md#failures-and-repair) after 25 s cost 6.9 s. The leader's metrics showed 150 stalled runners within 2 s of the return, and the limit then fell from 423 to 174.

A replica counted as healthy as soon as it had a link, because the lack of a health report meant "not impaired". It had ready workers, no tasks and no measured round trip, so it was the first choice for every session and verification. It then could not serve for two periods:

1. While it rejoins and copies the log, it knows no leader, and drops every assignment.
2. It then runs, but has applied none of that log. It signs a key only after applying its opening, and answers a client only after applying the key.

Its processors were also full, so with two of them the second busiest replica lowered the limit.

## Design

- A peer without a current report from the running phase counts as impaired.
- A replica reports the new cause *backlog* from the start of that phase, until it has applied what two peers had 200 ms ago. The existing impairment then keeps runners, verifiers, segments, clients, outcome streams and the leadership away. One lying peer cannot cause it.
- A running replica gets the same cause once it is 1 s behind, as after a partition.
- The utilization of an impaired replica does not count for admission.

## Result

60 operators and 10 workers at 130 keys a second, on cores that other work kept busy. Two followers were killed for 10 s, and then shared one core. One run each, with all parts of the change together:

| requests of the 9 s after the return | before | after |
|---|---|---|
| Slowest | 8.3 s | 1.8 s |
| Median in the last second | 6.7 s | 0.12 s |

The two replicas took 3 s to catch up. In `TestReplicaGetsNoTaskWhileItRejoins`, the first rule alone takes the rejoining replica's tasks for 20 keys from 13 to 0.

## Rejected on paper

| option | why not |
|---|---|
| A fixed delay after each link, as for coordinators | The backlog takes from 0.1 s to minutes |
| The leader compares each follower's applied index with its own | Clients, operators and other replicas' workers choose too, and all of them already follow a replica's own report |
| A lag in entries | Its meaning depends on the rate |
