# An ECDSA signature never completes over a thin coordinator link

## Found by

A model that tested real processes with 20 Mbit/s per coordinator.

## Symptom

One signature sent 979 MB and never completed. It completes at 50 Mbit/s.

## Cause

`reviewProgress` in `signing/ecdsa_attempt.go` ends a round after 10 s unless enough signers have answered, or report that they compute. Parts in transit count as neither. The signers share the link, so their answers all arrive near the end of the transfer. That timeout never doubles, and the next attempt queues behind the abandoned one's parts.

In virtual time, with three signers and rates scaled to their pairs, 20 Mbit/s gave no signature in 3 minutes and 12 attempts, for seven times the bytes of one signature. With only that timeout raised to 100 s, the test's signature completes within its byte limit.

The leader added to it. It gave the request to the second coordinator after 3 s, and discarded a result that arrived after its own timeout of 25 s.

## Fix

- Received parts count as progress, and signers report the parts that they receive. A message has one large part instead of up to four, so that progress shows soon. Eleven signers must make progress, so ten faulty ones extend nothing. Progress in one attempt counts for the others, which queue behind it.
- The leader keeps a request with its first coordinator for twice the last duration of the fastest coordinator, also across the client's repetitions. It keeps a late result for the next repetition.

The timeout does not double: a round without progress is lost, and not slow. [thin-links](../thin-links.md) has the other options and the measurements.

## Test

`TestECDSACompletesInOneAttemptOnAThinCoordinatorLink` was the expected failure. `TestSlowECDSASignatureStaysWithOneCoordinatorOnlyIfAllAreSlow` covers the leader. The reproduction on real processes now signs in 27 s. As the [first slow signature](burst-overloads-the-thinnest-links.md#signatures), it takes 138 MB instead of 70.

## Cost

Multiply takes about four times as many messages, with the same bytes. After a signature that was slow at every coordinator, one that stalls delays a request by twice that duration instead of 3 s. A holder's join lasts up to two minutes longer per step.
