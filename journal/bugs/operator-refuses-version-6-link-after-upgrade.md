# An operator refuses a link of version 6 that it missed before the upgrade

## Found by

A model that tested the fixes of credentials and rescues on real processes.

## Symptom

Under 0.5.0, a change of approvers with a new spending key waited for its signature while another replacement took effect, and was then recorded. Eight operators were down from then until the upgrade. Afterwards they refused the tenant's current link, and with three more down, 28 running holders gave no signature.

## Cause

Holders [refuse a later epoch with an earlier time](../link-order.md), also in a certified record of version 6.

## Fix

An operator copies records under the rule of version 6 until it has copied the selection of version 7. Replicas could withhold that record, so its first attestation also ends the exemption: no replacement succeeds on the word of an operator that still takes an earlier link. Requests to sign never have the exemption.

Operators now copy a page's links in ledger order. Taking the last one first had been a partial remedy, and hid removed approvers from them.

## Test

`TestOperatorTakesALinkOfVersion6ThatItMissedBeforeTheUpgrade` and `TestOperatorOrdersLinksByTimeAfterTheSelectionOrAnAttestation` in `internal/pool/operator`.

## Cost

One row. An operator that attests another tenant's link during its first catch-up still refuses such a link, until that tenant's next one.
