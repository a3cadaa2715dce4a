# Approvers did not bind a spending key that an earlier link names

## Found by

The entry on [approvals](../approvals.md) named it as a limit. A model's [review](../custody-review.md) reproduced the enrollment on real processes.

## Symptom

`spending-key enroll` accepted approvers for the active spending key, and printed a note. The SDK and the API said nothing, nor did the command for a key of a link between the first and the highest. Three replicas that withheld the new link could then have the holders sign with the tenant's live spending key and no approver.

## Cause

A holder cannot know of a link that it has not received, so every earlier link stays usable with its own key.

## Fix

`ChainLink.CheckKeyReuse` refuses a link if an earlier one names the same key and accepts a set of approvals that the new one does not. The SDK and the offline machine apply it to link 0 and the highest link before the recovery key signs, so they need no honest replica. The API applies it to every recorded link, which it finds in the audit index.

| rejected | why not |
|---|---|
| A new key for every change of the policy | Hiring an approver would replace the key on every host, and gain nothing |
| A ledger rule, with a table of replaced keys | The table would lack the links of versions 4 and 5, and the replicas that this guards against need no valid ledger |
| Bind the highest link's sequence in each new pin | It would protect new vaults even from a kept key, but no existing vault. It changes the pin, both checkers and the SDK's verification, and was not built |

## Test

`TestNoSpendingKeyGetsAStricterPolicyThanAnEarlierLinkGaveIt` in `internal/replica/apiserver`, and the script `approvals`. `TestSpendingKeyIsReusedOnlyIfItsEarlierLinkAllowsNoOtherApprovers` compares the rule with `CheckQuorum` for every pair of policies over four keys.

## Cost

Removing an approver replaces the spending key. No program can check that the old key is destroyed. [withheld-links](../withheld-links.md) covers a key that is not.
