# Approvals

> **Superseded in part:** approvals [count once](bugs/approved-request-is-recorded-twice.md), and can [name a policy epoch](approval-epochs.md).

**Problem.** One spending key could empty every vault of a tenant. A second person could only guard that key, through
an external signer that saw a 32-byte digest.

## Who counts

| option | result |
|---|---|
| The referee counts | Three replicas bypass it, which undoes what [credential chains](credential-chains.md) achieved |
| The approvers share the spending key by FROST or MuSig | No change to holders. But the approvers must be online for two rounds, an HSM cannot take part, and no record shows who approved |
| Holders evaluate limits and allowlists | Each holder parses every chain's transactions, and a limit per day needs agreement among them |
| The link names keys and a quorum, and each holder counts signatures (chosen) | One more signature check per approver and holder. Rules live in a tenant's service, which is a required approver |

Required approvers do not count toward the quorum. If they did, `--quorum 2` with a policy service would silently mean
one person.

## What an approver signs

| option | result |
|---|---|
| The authorization, with its lifetime raised to 24 hours | Every holder's limit on a leaked authorization grows from ten minutes to a day. 1,000 inputs need 1,000 signatures per approver |
| The authorization without its expiry | The ledger records a request ID once, so an outage of five minutes after `submit` voids all approvals |
| The root of a tree over (purpose, key, message digest, tweaks), and an expiry (chosen) | One signature per request, and up to 384 bytes of proof per record. The spending key signs short authorizations at `submit`, as before |

The price is that an approved message can be signed repeatedly until the expiry. A second signature of the same
transaction under the same key spends nothing more. Holders need no clock for approvals: they require that the approvals
outlast the authorization by at most 24 hours. That alone would accept an approval dated a year ahead, on its last day,
so `Approve` refuses a distant expiry.

The request file names no network. The first draft had one, and a request that says `regtest` shows `bcrt1…` addresses
for a signature that is valid on mainnet.

## The earlier link

A holder refuses a link below the highest that it has seen. Replicas deliver links, so three of them can withhold the
one with the approvers and present link 0, which has the same spending key and no policy.

| option | result |
|---|---|
| Put the policy in link 0, and so in the pin | It could never change, and existing tenants could have none |
| Have the SDK collect each holder's acknowledgement | Replicas can reshare to operators that join later, and a holder can lose its disk |
| Refuse a stricter policy unless the spending key is new (chosen after a [review](bugs/approvers-keep-the-spending-key.md)) | Safe once the old key is destroyed, which no program can check. Each change of staff would replace the key on every host |
| Recommend a new key, and discard the key of link 0 in a first enrollment (chosen first) | A new tenant has no link without approvers whose key exists. Others only got a note if they kept their key |

`RememberChain` skipped the verification of a link whose sequence, key and signature equaled the stored one's. With a
policy in the link, replicas could have removed it and kept those three. It now compares the whole statement, and
`TestFiveReplicaKeysAndOneApproverShortObtainNoSignature` has that case among its 18.

A replacement of the spending key copies the current policy, so that the runbook for a leak cannot drop the approvers.
The offline machine prints the new link's policy even if that is empty, because a request can show it an earlier link.
