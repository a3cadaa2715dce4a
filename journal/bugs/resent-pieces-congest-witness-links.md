# Resent pieces congest the witnesses' links

## Found by

A model that tested real processes with 2 Mbit/s per operator.

## Symptom

Without any fault, a file of 100 vaults got no key, and most reads failed. An operator received 11.5 MB to store 0.3.

## Cause

After 100 ms plus two round trips, each of the four followers resends every unacknowledged piece, and then does so at least once a second (`scheduleResend` in `referee/witness/sender.go`). The first copy is still in transit. The only guard is 1 MiB of unsent bytes per link, which is 4 s at that rate.

In virtual time, with seven witnesses and 60 concurrent creates:

| links | sent to operators | result |
|---|---|---|
| 10 Gbit/s | 2.5 MB | Certified |
| 2 Mbit/s | 31 MB, until 2 s after the refusal | The certification times out |
| 2 Mbit/s, with repeated pieces dropped | Within 1.5 times the first row | Certified |

The model's replicas see no queue sizes or round trips, as when the bytes are in a proxy's buffers. On real links those two reduce the copies, so the factor of 12 is the model's.

The runner of a session had the same mistake. After 600 ms it sent every silent member all dealings, and repeated that with each timeout.

## Fix

A timeout sends a small query, and only its receipt causes a copy. Another follower's piece also waits until it is overdue by this follower's own deliveries. [thin-links](../thin-links.md) has the design and the measurements.

## Test

`TestThinLinksToOperatorsCarryFewRepetitions` was the expected failure, and now also covers 5 Mbit/s. `TestRunnerRepeatsALostRequestButNoneThatIsInTransit` covers the runner. The reproduction on real processes now gets its 100 keys in 18 s, and no read fails.

## Cost

A piece or a request that is really lost is repeated one round trip later. The redundant pieces of an idle cluster wait for twice the delivery time, if that exceeds 10 ms. Four new messages between nodes.
