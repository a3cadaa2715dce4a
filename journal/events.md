# A tenant's events

**Problem.** A custodian could watch only ejections. To learn of a reshare or a closing, it listed all of its keys.

## Delivery

Webhooks would have the referee dial tenants' hosts, and keep a queue and a retry state per tenant, outside the ledger.
A receiver could not tell a missing event from a quiet hour. The ledger already is an ordered log with proofs, so an event
is a record, and the tenant keeps the cursor.

## Completeness

`ListAuditEvents` fetches proved records from every endpoint, and joins the first two pages. A key's record has about
7 KB, so a million issued keys would transfer up to 35 GB that way. Events are read in two steps: all endpoints return only
cursors, from the index and without reading an entry, and once two agree, one replica sends the records.

A union of two pages, as in the audit, would let a liar add an index that no replica can prove, which stalls the reader.
So the pages must be equal up to the lower of their ends. A liar could still agree on an empty prefix forever. A page
that is not full must therefore reach the pinned checkpoint, which the honest replica's response advances.

## Vault IDs

| option | cost per event |
|---|---|
| Read and verify the vault's key | A request, and a committee's signatures |
| For a key's record: recompute its session ID from the vault ID, the salt, the generation and the attempt (chosen) | Two hashes |
| For a signature: compare the record's pin salt with the vault's (chosen) | One hash |

Closings, and the signatures of a tenant without a recovery key, still read the key, once per vault. The cheap checks say
nothing about the committee or the pin, so an event has no public key from which somebody might derive an address.

## The index

Key records name no tenant. Each now adds one row of about 30 bytes to the audit index, from the vault that the record's
own transition has loaded. Earlier records are indexed by the backfill that version 6 already runs for closings.

## Measured

`TestLongEventListingIsComplete -event-count 1000000` listed a million signatures in 50 s, with the client and the API
server in one process at low priority, on 32 cores whose load average was 40 to 90. A watch searches new entries every
100 ms, so that 1,024 watchers cost the same on a busy ledger as on a quiet one.
