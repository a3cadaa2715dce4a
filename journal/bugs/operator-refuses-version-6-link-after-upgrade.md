# An operator refuses a link of version 6 that it missed before the upgrade

## Found by

A model that tested the fixes of credentials and rescues on real processes.

## Symptom

Under 0.5.0, a change of approvers with a new spending key waited for its signature while another replacement took effect, and was then recorded. Eight operators were down from then until the upgrade. Afterwards they refused the tenant's current link, and with three more down, 28 running holders gave no signature.

## Cause

Holders [refuse a later epoch with an earlier time](../link-order.md), also in a certified record of version 6.

## Fix

None. No attempt was built. The operator sees the same two links as when three replicas present a withheld link that [restores a leaked key](earlier-policy-change-restores-replaced-key.md), and the same replicas can certify a record of version 6. An exemption until the operator has copied the selection of version 7 would last for as long as they withhold that record. One for only the first catch-up after an upgrade might work, and there was no time for it.

The tenant's next link repairs the operators. It needs a new spending key, because repeating the enrollment signs nothing.

## Test

`TestKnownIssueOperatorRefusesALinkThatItMissedBeforeTheUpgrade` in `internal/pool/operator` is expected to fail. It also checks the repair.

## Cost

Until that link, those operators count as absent for the tenant, and still take the previous key for the current one.
