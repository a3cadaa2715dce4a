# The audit log and repeated signatures

**Problem.** The ledger recorded every authorization, but nothing listed them, and the SDK discarded the salt and the
request ID that match a record with a message. The ledger also refused a repeated ID, so the SDK signed a new
authorization for each attempt: one failing `keyforge sign` wrote 49 records and called the spending key 48 times.

## Retries

The leader now treats a request whose only fault is a used ID as a repeat. It passes a read barrier, because no proposal
shows that it still leads, checks both the new and the recorded authorization, and has the holders sign under the old
record. No message to holders and no record changed.

Holders join at most eight runs per authorization, so a burst of repeats would have stalled for 10 s. Repeats therefore
wait for the running job, and the leader remembers its last 8,192 signatures.

Another process must reach the same message digest, and so the same salt.

| source of the salt | result |
|---|---|
| The caller stores it | It is lost exactly when the first attempt fails |
| The request ID alone | Readers of the ledger could test guessed messages |
| The certificate's key | Fails on a host with the tenant's other certificate |
| The spending key | A second call of the HSM, and ECDSA is not deterministic |
| The tenant salt (chosen) | Every host has it or can ask. Replicas can test guesses, but the leader sees the messages anyway |

A repeat works only until the first authorization expires. Holders would have to verify a second, unrecorded
authorization to go beyond that, and the log would no longer bound when a signature was made.

## The index

| option | result |
|---|---|
| Scan the entries | Time in proportion to all keys ever issued |
| In memory, like the Taproot index | The same scan after every restart, and on each replica |
| Rows that each replica writes whenever it is upgraded | Replicas' tables would differ during an upgrade |
| Index everything when version 4 is selected | One Raft entry would read the whole ledger |
| A cursor that each record advances by up to 128 entries (chosen) | Deterministic. A listing scans what lies beyond the cursor, which also serves ledgers at version 3 |

Times do not ascend across leaders, so a binary search for `--since` could skip records. Each row holds its time instead.

## A lying replica

An inclusion proof shows that a record exists, and nothing shows that none is missing. Requiring two equal pages fails
whenever a signature arrives between the two reads. Since a replica can only omit, the SDK takes the union of two pages.

The first version accepted any page that advanced. A test's replica then advanced by one index per page, beyond the
ledger's end, and the listing never finished. A page must now be full or cover 32,768 indices, within its checkpoint.

## Timings

With 20,000 keys and 20,000 signatures, one key's listing took 38 ms against 42 ms with five of each, and the whole
tenant's 1.0 s. Of the other new commands, the first archive (25 s, of which the replay alone is 11 s) and
`key list --chain` (20 s) were the slowest. The listing fetched and verified a page, and only then derived its addresses.
Reading the next page meanwhile took 3,000 keys from 2.15, 2.02 and 2.20 s to 1.76, 1.80 and 1.90 s on an idle machine,
and showed no gain on a busy one. Verification, at 6 ms of CPU time per key, remains. The archive was left as it is.

## Closings and redraws

The first index omitted them, and its rows must not change for stored ledgers. Indexing everything again at version 6 would have slowed every listing until the end of that pass, and scanning the earlier entries would have stayed slow for good. So they have their own indexed prefix, which grows by 128 entries with each record.

They need a flag in the request, because an SDK refuses an event that it did not ask for. Their records name a certificate or only a key, so the SDK cannot verify their tenant. The checker reports them in a field of their own, which leaves `events` unchanged.
