# A waiting replacement from a fast clock restores a replaced spending key

## Found by

A model that tested the last fixes on real processes.

## Symptom

A host whose clock was 60 s fast requested a replacement, and waited for the offline signature. Another host enrolled the same key, and replaced it. The first host then submitted its link without a warning, and the replaced key signed again. 0.5.0 does the same.

## Cause

`computeLinkSequence` dates a link that copies the policy by the host's clock. It [outranks](../link-order.md) every link within that lead, and passes `isDatedBefore`. An offline machine accepts a lead of five minutes.

## Fix

None. There was no time for an attempt. Reading the status again in `activateLink` would cover an honest host, but not one that withholds the link.

## Test

`TestKnownIssueLinkOfAFastClockRestoresAReplacedKey` in `internal/replica/apiserver` is expected to fail. It also checks the refusal with a correct clock.

## Cost

The replaced key signs until the tenant replaces it again.
