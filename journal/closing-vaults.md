# Closing vaults

## Problem

A vault that is no longer used costs reshares forever, and holds up retirements and rotations. Closing it destroys a key, so it is the most dangerous request in the API.

## Decisions

The alternatives were reasoned about, not built.

| question | chosen | rejected |
|---|---|---|
| The delay | Seven intervals. Three replicas sign each after measuring it on their monotonic clocks, and the ledger records it | Three wall clocks, as for enrollments: one bad time server moves them all. One monotonic interval: it never ends if replicas restart weekly. A local counter on disk: a second store to restore |
| Replay | A sequence number per key, in the request and in each step | A nonce: a request that a replica withheld stays valid |
| A withheld request | Three replicas compare its expiry with their wall clocks; an expired one reopens the vault | The record's time, which the leader chooses |
| Who signs | A certificate that is in the genesis, is the tenant's only one ever, or predates the current spending key | Any certificate: administrators can add one. The spending key: tenants that never sign have none |
| A stolen certificate | Its revocation reopens its vaults at their next step | Reopening each by hand. The price: a routine rotation also cancels pending closings |
| Repair, retirement, rotation | The last generation is superseded without a successor, so every scan skips it | A state test in each scan |
| Shares | Erased with their epoch, on a proof with four signatures | At once: no rescue of a late deposit, and no gain, since the epoch secret derives the share again. Never: one closed key blocks every later erasure |
| `key create` on a closed vault | Refused | Returning the key: a program that knows no `state` would hand out its address |

A closing costs nine records. The first draft missed that operators keep an epoch secret while any share names it, so rotations would never have finished.

## Limits

A faulty leader can delay a reopening, but [gets no further step signed](bugs/leader-omits-reopening.md).
