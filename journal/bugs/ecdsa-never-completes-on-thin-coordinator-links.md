# An ECDSA signature never completes over a thin coordinator link

**Open.** There was no time for a fix.

## Found by

A model that tested real processes with 20 Mbit/s per coordinator.

## Symptom

One signature sent 979 MB and never completed. It completes at 50 Mbit/s.

## Cause

`reviewProgress` in `signing/ecdsa_attempt.go` ends a round after 10 s unless enough signers have answered, or report that they compute. Parts in transit count as neither. The signers share the link, so their answers all arrive near the end of the transfer. That timeout never doubles, and the next attempt queues behind the abandoned one's parts.

In virtual time, with three signers and rates scaled to their pairs, 20 Mbit/s gave no signature in 3 minutes and 12 attempts, for seven times the bytes of one signature. With only that timeout raised to 100 s, the test's signature completes within its byte limit.

## Fix to try

A longer constant only moves the threshold, and lengthens a stall. Count received parts as progress, and let signers report the parts that they receive. Only the progress of as many signers as must be honest may extend a round, so that faulty ones cannot. Double the timeout with each attempt that it ends.

## Test

`TestKnownIssueECDSANeverCompletesOnAThinCoordinatorLink`.

The reproduction on real processes passed once without a fix, on a loaded machine: it signed after 45 s and 242 MB, where 72 MB are needed.
