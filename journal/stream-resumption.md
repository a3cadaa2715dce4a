# Transfers on slow and broken connections

## Resuming backups and exports

A broken connection restarted a backup or ledger export from zero.

| option | verdict |
|---|---|
| Ask any replica for the rest, by offset | Wrong for a backup: it would splice two snapshots |
| A cursor for each format | Not built. It would let a ledger export change replicas, but a backup still needs its snapshot kept, so there would be two mechanisms |
| Keep the handler running, and replay the response's bytes (kept) | Independent of the format |

HTTP/2 flow control bounds the loss at the client's 4 MiB window, so the replica keeps that much for a minute, for at most 16 streams per caller. The replica chooses the stream's ID. In the first draft the client did, but behind a load balancer a request and its hedge can open two snapshots on one replica. If the replica itself is lost, the transfer fails.

Through a rotating TCP proxy with a 150 ms round trip and 500 KB/s that closes every connection after 2 s, a 1.5 MB backup took 5.2 s and a 2.7 MB export 8.9 s. Both verified.

## Listings

By the Mathis formula, TCP carries about 50 KB/s at 150 ms and 5% loss. A page of 250 certificates then takes about a minute, against a progress timeout of 10 s. Pages now start at 8 keys and aim at 1.5 s. In virtual time the first key had taken 36 s with fixed pages; now no key waits 5 s. Through the proxy at 50 KB/s, `key list` printed 150 keys in 43 s. Real packet loss was not tested.

## DNS

The 2 s connect timeout included the lookup. A longer timeout would still put the resolver on every reconnection, and a DNS outage would keep a restarted peer away. Peers are authenticated by key, so a stale address is harmless: dials use the last known addresses and refresh them in the background.
