# Spending credentials

**Problem.** Administrators assign tenant names to certificates, and the leader dates records. Neither may gain the
power to spend.

## Timing the enrollment delay

| option | result |
|---|---|
| The record's time | A lying leader backdates the enrollment, or postdates its activation and so prevents the cancellation |
| Each node stores when it first saw the enrollment | A holder with a new disk, or one that joins later, could not sign for seven days |
| An administrator action sets the delay | Administrators would shorten it |
| Three replicas sign clock readings (chosen) | The median starts the delay, and three more signatures end it. No node keeps state, and the checker can replay it |

A holder compares the certified start with its own clock and setting. It does not observe the enrollment itself, and
does not know the tenant of a key, so three colluding replicas can forge one. Closing that gap needs the credential in
the key's descriptor, which existing keys lack.

## Racing the first enrollment

Administrators can enroll under a tenant name that has no vault, and then give the name to their victim.

- First rule: revoking the enrolling certificate suspends the credential. It failed once a tenant could have two
  certificates, since nothing needs to be revoked.
- Covering only the vaults that precede the new certificate would avoid an outage in a rotation. But a create is
  idempotent, so administrators could create the victim's predictable vault IDs in advance.
- Chosen: any new certificate suspends the credential, until that certificate enrolls it or a delay has passed.

A revoked certificate can cancel, or administrators would revoke first. The price: a stolen certificate can block a
tenant that has no usable spending key.

## Replays and exports

The ledger refuses a repeated request ID even from the same client. The SDK signs a new authorization for each attempt,
so the leader resumes nothing after a failover. It repeats a rejected call once, because a hedge resends the same bytes.

An operator cannot tell offline whose key a share belongs to. Allowing exports without the referee would let a cut link
bypass the authorization, and always refusing them would break clusters that never sign. So it refuses them once two
replicas have reported any enrollment. The share listing for audits now returns public shares only.
