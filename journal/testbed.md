# The testbed

All figures are from single runs on a 32-core machine that other work shared, with 300 operators unless
stated. They show orders of magnitude, not ratios.

## Default concurrency of `bench`

The default must saturate the cores and keep p99 under 1 s. Ed25519, 8 s after a 3 s warm-up:

| outstanding creates | keys per hour | p99, ms |
|---|---|---|
| 48 | 1,372,950 | 217 |
| 96 | 1,362,150 | 442 |
| 192 | 1,404,450 | 897 |
| 32, with 10 silent members | 174,150 | 1,334 |

The honest rate is flat from 48, so 3 per core leaves room for a faster product. The faulty default of 1
per core missed 1 s in its one run. A concurrency that adapts to latency was considered and not built: it
would give two versions different loads and hide their latency difference.

## Partitions without privileges

Operators only dial out, and TLS 1.3 encrypts the client certificate, so a proxy cannot tell who called.
One proxy per pair needs over 2,000 listeners and rewritten configuration files. Instead each node dials
from its own loopback address and listens on it, and the proxy takes the advertised address. Only the
environment changes, so `keyforge dev` can resume the directory.

## Checking histories

Porcupine's search is exponential in concurrent reads, and an outage makes hundreds concurrent. Both
models only move forward, so of the reads with one result only the first to return and the last to be
called constrain the order. A property test compares the reduced check with the complete one.

The first key model was a write-once register of the whole key. Automatic repair legitimately changes
the committee and erases old shares, so the model and the share audit now follow generations.

## Auditing shares

One random linear combination checks all 31 shares of a key with a single multiscalar multiplication, and
shares no verification code with the operators above the group arithmetic. The whole audit of about 4,100
keys, certificates included, took 1.7 s.

## Wrong guesses

- Ejection latency started when the testbed saw a returning victim ready. Victims convicted their
  poisoners before that, and the report showed 39 s for ejections within 0.1 s of the partition's end. The
  end of the fault now counts too.
- One cheating coordinator of two cheated in only 14 of 301 sessions, and `split-views` never fired. The
  scenario now makes both cheat: 247 cheats, no ejection, no failed request.
- With 60 operators, the one that sends garbage sits in half of the committees, and 151 of 618 sessions
  were disputed. The median (76 ms, then 384 ms) could not separate that from interference with others.
  With 300 operators it stays at 37 ms, so the scenario uses 300 and a limit of 100 ms.
- A reshare test expected every ejected dealer to report that its cheat was delivered. A dealer outside
  the new committee receives no proposal and cannot know. The test now expects every injected provable
  cheat to eject.

## What the scenarios found

- `failover-partition`: cutting off a failure domain at half of saturation delayed requests by up to 3.5 s,
  against a limit of 3 s. Killing it delayed none by over 0.8 s, at a lower rate (98 against 133 keys a second).
- Under a flood of accusations, 0.12% and 0.33% of honest members were excluded in two runs with a load
  average near 100, and none in a run on a quieter machine.
- `idle`: an operator's resident set is 33 MB, of which 7.5 MB is private. The rest is shared pages of the
  executable and the C library.
