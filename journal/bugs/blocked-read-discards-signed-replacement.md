# A signed replacement was not sent during an outage of a 0.5.0 referee

## Found by

A model that tested the fixes of credentials and approvals on real processes.

## Symptom

11 of 31 witnesses stopped while the request was at the offline machine. `spending-key enroll` exited with status 3 without having sent the link, and the leaked key signed when the witnesses returned. The client of 0.5.0 sent it; 5128163f added the bug.

## Cause

The SDK [reads the status again](../link-order.md#clocks) after an offline signature, with the call's whole timeout. 0.5.0 serves no read without witnesses, so the submission had an expired context.

## Fix

That read gets 4 s, or half of the time until the context's deadline if that is less. The other read after an offline signature precedes a first enrollment, which replaces no key.

## Test

`TestBlockedReadDoesNotPreventASignedReplacement` in `client`.

## Cost

If the read takes longer, only the API compares the link with one that took effect meanwhile. The command's context has no deadline beside an offline key, so its `--timeout` must exceed 4 s in such an outage.
