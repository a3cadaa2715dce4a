# The cost of a Schnorr signature

**Problem.** Witnessing lowered the rate from 559 to 445 signatures a second on 32 cores, and the target is 640. A
profile showed 52.7 ms of CPU time per signature: 39.3 at the operators, 6.2 at the coordinators and 7.2 at the referee.
Verifying the request and drawing the first nonce took 32% of the holders' time, and the checkpoint's signatures 14%.

## Changes

`bench --sign --curve mixed --duration 7s --warmup 4s`, with 300 operators on 32 AMD EPYC cores, in alternating runs. The
second and third runs had much steal time, which also inflates the CPU time.

| build | signatures a second | CPU per signature, ms |
|---|---|---|
| Before (7cee4d0e) | 507; 485; 405 | 47.4; 47.2; 51.0 |
| A holder verifies each checkpoint once, and not once per record under it | 562; 492; 407 | 42.9; 45.3; 50.2 |
| And a busy cluster asks only 21 holders, and verifies their partial signatures in one batch (fe5bd16a) | 658; 518; 488 | 35.8; 39.7; 41.7 |

A batch of 21 takes 1.29 ms on secp256k1 and 0.75 ms on Ed25519, against 5.0 and 2.6 ms one by one.

An idle cluster still asks all 31 holders, because the first 21 responses give the lowest latency. In a busy one, a faulty
holder among the 21 costs at most 200 ms per round, after which the run continues as plain ROAST.

The leader's limit of 256 jobs capped the rate at 533 a second with a round trip of 80 ms. It is now 512, but one
run of `wide-area-signing` made only 457 a second, at a p50 of 944 ms against 650 ms under a light load. The cause is not
known. The limit of the scheduler starts low, and may need much of those 20 s to rise.

A batch's partial signatures bring no next nonce, since nearly every run ends with them. That saves 21 of 42 nonces. Each takes 32 to 39 µs in `BenchmarkRoles`, and the next ones were about 4% of the holders' profile. It was not measured end to end. After a failed batch, the valid signers need one more round trip, which the spare holders need anyway.

## Rejected

| option | why |
|---|---|
| Verify only the aggregate signature, and the parts after a failure | Two invalid partial signatures that cancel would go unpunished. The batch uses random weights |
| A signer does not verify its own partial signature | A hardware fault would eject an honest operator |
| Send every next nonce only on request | One more round trip for each further attempt, which faulty holders can force |
