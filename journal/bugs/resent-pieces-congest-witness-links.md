# Resent pieces congest the witnesses' links

**Open.** There was no time for a fix.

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

## Fix to try

A link loses nothing while it is open, so a follower should send a piece once per link, and again only after a reconnection or at the witness's request. It should send another follower's piece only once the witness has answered a small query that follows its own earlier pieces. Bound the unacknowledged bytes per witness.

## Test

`TestKnownIssueResentPiecesCongestWitnessLinks`.
