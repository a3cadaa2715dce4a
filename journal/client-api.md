# Client connections and reads

> **Superseded in part** by [hedging](hedging.md): the detection of a paused replica.

## Connections per replica

The SDK first used one HTTP/2 connection per replica, so that a failover costs one handshake instead of one per waiting request. The guess that one connection would carry 20,000 reads a second was wrong. At 5,000 a second the read p99 was 11.5 ms; at 20,000 reads queued for seconds, and creates queued behind them.

A link now opens up to 8 connections, another one whenever all have 64 requests in flight. A command still makes one handshake per replica that it uses.

`keyforge-testbed bench --operators 40 --duration 5s --concurrency 1 --reads-per-second 20000`, alternately, on 32 shared cores at a load average of 15 to 17:

| connections | read p50, ms | read p99, ms | create p50, ms |
|---|---|---|---|
| 1 (two runs) | 434, 2,590 | 1,231, 5,066 | 727, 3,184 |
| up to 8 (three runs) | 5.8, 6.8, 9.8 | 247, 391, 465 | 23, 26, 26 |

The rate was then sustained, but the p99 target of 20 ms was missed. The referees used about 0.35 ms of CPU per read with either design. [reads.md](reads.md) has the next steps.

## Detecting a paused replica (superseded by [hedging.md](hedging.md))

A create may wait for many seconds, so a request timeout cannot tell a paused replica from a slow session. The link sends an HTTP/2 ping after 300 ms of silence and fails after another 700 ms, or after twice the handshake's duration on a slow path. Dials run in the background, and requests wait at most 1 s for one.

## Bulk files

A key is permanent, so the reader refuses what is ambiguous. Two versions still misread files silently: a blank line with a tab selected the tab as delimiter, which made `,` a vault ID; and a file with only the curve column created a vault named `curve`. Both are test cases now.
