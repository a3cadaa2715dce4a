# Signing by the holders

**Problem.** Using a key meant exporting 21 shares to one host. `threshold-signatures.md` covers the cryptography, and
`spending-credentials.md` the authorization. This entry covers the protocol and its load.

Unless stated otherwise, figures are from `bench --sign` with 60 operators, pinned to 8 of 32 cores of a machine
whose load average was 50 to 130, so they are rough. With 300 operators and mixed curves, single runs gave 159 signatures
a second at 38 ms of CPU each; at 10 a second, p99 was 59 ms, and 261 ms with ten `delay-signing` members.

## ROAST

- By the paper, a second attempt starts once 21 holders are ready. With 31 honest holders that is after 11 partial
  signatures, so every signature would cost two attempts. The second attempt therefore waits once: 20 ms, or twice the
  run's age. Later ones do not wait. A wait before each would let ten liars cost ten waits.
- Every partial signature is verified on arrival. Verifying only the aggregate is cheaper, but misses two errors that
  cancel, and ROAST needs the verdict before it reuses a signer. Coordinators use 4 ms (Ed25519) and 7 ms in all.
- The worst strategy is one liar per attempt. A test with full knowledge of the messages forces exactly 11. Real
  processes must guess the timing: at 10 signatures a second, p50/p99 were 23/46 ms without them and 63/127 ms with.
- The authorization names no generation. Pinning one would fail every request that overlaps a reshare. A holder signs
  the commitments themselves with its partial signature, not the key record's digest, so evidence needs no record.

## Admission: a wrong guess

The first version ran a fixed 64 signatures at once, added a coordinator after 200 ms, and freed a request's slot after
its second stall. On 8 cores it mostly worked. On 4 contended cores it collapsed: queueing looked like a stall, so each
request was repeated, and each repetition admitted another. Three of four runs failed 65 to 124 requests, with a p99
near 30 s.

Signatures now have their own instance of the adaptive limiter of key generation, and the first stall timeout of a term
is 1 s. The grace period also rose from once to twice the run's age; the three changes were not measured apart. The same
four runs then failed no request, at 34 to 40 ms of CPU per signature. With 128 creates and 128 signatures outstanding
together, 15 s yielded 510 keys, none disputed, and 1,961 signatures.

## CPU per signature, all nodes

| version | Ed25519 | secp256k1 |
|---|---|---|
| Each node decodes the commitments for each signature | 33 ms | 42, 39, 40 ms; a further run failed its checks, probably by that collapse |
| With a cache of 256 decoded keys | not measured | 33, 36, 33 ms |
| `@noble/curves`, cryptography alone | 2,442, 2,654 ms | 474, 420 ms |

The benchmark has 100 keys, so the cache nearly always hits. A rarely used key costs what the first row shows.

## Checking the check

With nonces derived from the request, the simulation reported violations in 64 of 200 seeds. Without the holder's check
of the message, it did in 5.
