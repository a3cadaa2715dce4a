# Leaving a failed replica

## Problem

One timer did two jobs: an HTTP/2 ping that went unanswered for 700 ms closed the connection, and that was how a client left a replica. It was too slow for a paused replica (1 s) and too fast for a thin link, where the reply queues behind data. It never noticed a replica that answers pings but has lost its peers.

## Options

| option | result |
|---|---|
| Shorter ping timeout | Not built: it ends even more healthy transfers |
| Duplicate a request after a latency percentile, under a budget | Not built. A create takes from 50 ms to 25 s depending on the queue, and a new process has no samples. A budget would run out exactly when a loaded replica pauses |
| Race probes, and duplicate only if another replica wins (kept) | Below |

A probe is a read barrier. After 100 ms without any response on a link, the client probes it, once for all its requests. 150 ms plus the link's lowest latency later, it probes the others. Saturation, distance and an election delay all probes alike, so the first one wins and nothing is duplicated. The original request keeps running. A duplicate create joins the vault's open session. Connections now close only after 5 s without a byte.

With fewer than five endpoints, the client keeps five links with one connection each, so a load balancer needs no setting.

## Measurements

In virtual time, with a 300 ms election and a 50 ms session, a create takes 354 to 357 ms whether the leader is killed, paused, isolated or its connections are dropped, also behind a balancer. A 900 ms queue or a 200 ms round trip duplicates none of 40 creates.

Real processes, 40 operators, 10 creates a second, on 32 cores shared at a load average of 30 to 70. Slowest request in ms, alternating with bc3c82c. The leader rows include the shorter election.

| fault | create, bc3c82c | create | read, bc3c82c | read |
|---|---|---|---|---|
| leader paused | 1,005, 1,174, 1,014 | 978, 684, 756 | 948, 992, 960 | 847, 514, 554 |
| leader cut off | 1,010, 1,295, 1,024 | 1,123, 598, 591 | 947, 1,040, 968 | 776, 512, 533 |
| leader killed | 87, 661, 165 | 684, 256, 516 | 87, 192, 101 | 153, 60, 174 |
| follower paused, 3,000 reads a second (one run) | 44 | 100 | 1,002 | 266 |
| follower cut off, likewise | 71 | 132 | 1,001 | 270 |

Three of nine leader runs miss 700 ms. The rows for a killed leader, which need no hedge, show how noisy the machine was.

At saturation (256 concurrent creates, 8 shared cores, load average 86 to 120), 22 of 911, 77 of 986 and 0 of 966 creates were duplicated. CPU per key before and after was 35, 46, 56 and 65, 39, 50 ms, which is too noisy to show the cost.

## What failed

- A replica that passed probes but refused requests won every race, and a test took 5 s. A refused hedge now excludes it for a second.
- After a response failed verification, failing over in cyclic order could skip the only valid replica. The client now takes the one that failed least recently.
- On an overloaded machine a test saw a needless hedge. The likely cause is a pause of the client that used up the margin, so the margin is now counted in polls.
