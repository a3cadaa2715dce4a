# Dealers justify only for an approved runner

## Problem

A dealer justifies for at most f members of a session. Any follower could request f of its own choice first, after which no session with an absent member could issue a key.

## Options

| option | outcome |
|---|---|
| The dealer requires its leader's signature | A dealer knows its leader only from announcements, which any replica can send. A follower could approve itself, and make dealers refuse the real runner. Not built |
| The dealer asks the other replicas | 124 queries per dispute, and a round trip. Not built |
| The dealer requires the signature of any replica but the runner | Built, from version 5 |

The leader signs H("runner", context, runner) when it assigns a follower. When it runs a dispute itself, it asks the followers while it collects acknowledgements, and each signs only for its own current leader.

## Why it is sound

- An honest replica approves only a runner that it has assigned as the leader, or its own leader. So one compromised replica gets an approval only as the leader, which can stall anyway, or by assignment. The digest binds the session and the runner, and the link authenticates the runner.
- An assigned follower can still waste that one session. The leader then replaces it, aborts and draws again.
- No single replica can withhold an approval: the leader needs any one of four followers, and repeats its request. An approval outlasts a change of the leader, as the dispute does.
- The check only makes a dealer ignore a request. It creates no signature by an operator and no evidence, so it can convict nobody.

## No early request

An idle runner used to request justifications for unresponsive members together with the first dealings. If one of them returned while f liars accepted nothing, the dealers had no room for the liars. That request is deleted. Recipients are now named only once t members have accepted, and acceptances only grow.

## The limit is synced

A justification leaves only after a sync that started after its recipients were written. A power loss therefore never lets a dealer justify for more than f members. An emptied or older data directory still does.
