# Spending credentials

> **Superseded in part** by [credential-chains](credential-chains.md): from protocol version 4, all but the timing of the delay.

**Problem.** Administrators assign tenant names to certificates, and the leader dates records. Neither may gain the
power to spend.

## Timing the enrollment delay

| option | result |
|---|---|
| The record's time | A lying leader backdates the enrollment, or postdates its activation and so prevents the cancellation |
| Each node stores when it first saw the enrollment | A holder with a new disk, or one that joins later, could not sign for seven days |
| An administrator action sets the delay | Administrators would shorten it |
| The median of three replicas' signed clock readings starts it, and three more signatures end it | Safe against one liar. A review by a model found that two readings control the median, so administrators who replace two replica keys skip the delay |
| The latest of the three readings starts it (chosen) | One honest reading prevents backdating, and the checker can replay it. A liar can now postdate, so the leader ignores readings over ten minutes ahead. A lying leader can still postpone an enrollment, which the tenant sees, cancels and repeats |

At first a holder only compared the certified start with its clock, so a wrong time source that replicas share shortened
the delay. Now it also stores when two replicas first reported the running delay, and counts from the later time. One
report would let a liar restart an old delay on every new disk. A holder without a stored time uses the certified start.

Three colluding replicas can still forge a request, because a holder does not know the tenant of a key. Two remedies
were weighed and not built:

| option | why not |
|---|---|
| Holders open the vault hash, and pin each tenant's credential | The opening shows them the tenant and the vault ID, and a new holder has no pin |
| Holders distrust three new replica keys for the delay | Signing stops for a week after a legitimate replacement |

Neither stops an administrator quorum, which can admit its own operators and have the key reshared to them.

## Racing the first enrollment

Administrators can enroll under a tenant name that has no vault, and then give the name to their victim.

- First rule: revoking the enrolling certificate suspends the credential. It failed once a tenant could have two
  certificates, since nothing needs to be revoked.
- Covering only the vaults that precede the new certificate would avoid an outage in a rotation. But a create is
  idempotent, so administrators could create the victim's predictable vault IDs in advance.
- Chosen: any new certificate suspends the credential, until that certificate enrolls it or a delay has passed.

A revoked certificate can cancel, or administrators would revoke first. The price: a stolen certificate can block a
tenant that has no usable spending key.

## Rotating a certificate without an outage

| option | result |
|---|---|
| The new certificate polls until it is added, then enrolls | Built and removed: requests between the two records failed |
| The spending key alone approves the new certificate | Administrators would approve their victim's certificate, which is public, for their own credential |
| The old certificate keeps signing | It is the administrators' certificate in the race above |
| The new certificate's key and the spending key sign the enrollment first, and the old certificate submits it (chosen) | The same signatures in the other order, and no new record kind. It cannot replace the credential or end a suspension |

Four command-line clients signed throughout one rotation on 31 operators: 517 signatures, and no failure.

## Replays and exports

The ledger refuses a repeated request ID even from the same client. The SDK signs a new authorization for each attempt,
so the leader resumes nothing after a failover. It repeats a rejected call once, because a hedge resends the same bytes.

An operator cannot tell offline whose key a share belongs to. Allowing exports without the referee would let a cut link
bypass the authorization, and always refusing them would break clusters that never sign. So it refuses them once two
replicas have reported any enrollment. The guard runs after the share lookup: before it, an operator that had just
connected exported while the reports were in flight. The share listing for audits now returns public shares only.
