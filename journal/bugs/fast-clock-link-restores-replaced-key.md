# A waiting replacement from a fast clock restores a replaced spending key

## Found by

A model that tested the last fixes on real processes.

## Symptom

A host whose clock was 60 s fast requested a replacement, and waited for the offline signature. Another host enrolled the same key, and replaced it. The first host then submitted its link without a warning, and the replaced key signed again. 0.5.0 does the same.

## Cause

`computeLinkSequence` dates a link that copies the policy by the host's clock. It [outranks](../link-order.md) every link within that lead, and passes `isDatedBefore`. An offline machine accepts a lead of five minutes.

## Fix

The offline machine signs no link before its time, so every replacement after the signature outranks it, whoever dated it. That also covers a compromised host, and a client of 0.5.0. The SDK reads the status again after an offline signature, and submits nothing if another link has taken effect. That check uses no clock. [The other designs](../link-order.md#clocks) were weaker, or broke offline machines.

## Test

`TestWithheldLinkOfAFastHostRestoresNoReplacedKey` and `TestFastHostSubmitsNoLinkAfterAnotherReplacement` in `internal/replica/apiserver`. The first expected-failure test gave the offline machine the host's lead too, and submitted the link past the SDK. [Bindings](../link-bindings.md) later fixed that case in the API and the ledger (`TestWithheldLinkOfAFastRecoveryMachineRestoresNoReplacedKey`). It remains for three replicas.

## Cost

An offline machine waits for the difference of the two clocks, at most five minutes, and says so. An offline replacement takes one more read, which lasts 2 s during an outage of the witnesses.
