# Reaching the leader around a blocked path

## Problem

Followers forward signatures and administrators' actions to the leader's API port, and the leader gives signatures to coordinators over their own links. A firewall on either path stopped those requests, while Raft kept that leader.

## Options

| option | verdict |
|---|---|
| Hand over if few followers or no coordinators reach the leader | Not built. Coordinators are untrusted, and could force endless handovers |
| One link message per forwarded method, as for creates | Not built. It repeats authentication, limits and cancellation for each method, and a follower could forge what it relays for a coordinator |
| Carry the blocked TLS connection over links that work (kept) | Both ends run unchanged code, and a relay can only delay or drop |

A follower opens a tunnel to the leader's API over their own link if the direct handshake fails, or takes 400 ms. It uses whichever connection completes first, until that closes.

A coordinator whose dials of a replica have failed for a second asks the other replicas in turn to connect it to that replica. The relay continues the tunnel over its own link, so the target's port need not accept connections. The coordinator keeps dialing directly, and changes back once that works.

A tunnel has at most 2 MiB in flight in each direction, so it cannot fill the queue of a link that carries Raft. A peer may open eight, of which a relay gives each coordinator one. A node of an earlier release ignores the frames, which leaves the former behaviour.

## Limits

- A path that is slow or lossy, and still completes its handshakes, is not replaced.
- Operators use no relay. A leader that a quarter fewer of them reach hands over. Below that, [signatures and unanimous reshares continue](bugs/leader-cut-from-operators-refuses-signatures.md).
- Only the logs show that a tunnel is in use.
- To cut off a coordinator, a firewall must block it at every replica.
