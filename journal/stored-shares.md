# A key is acknowledged once its shares are stored

## Problem

A witnessed key survives every recovery but the last resort. After that, only the members' data directories can rescue its funds, and [they did not always have it](bugs/acknowledged-key-has-no-shares.md).

## Options

Only the last was built. The others were rejected on paper.

| option | result |
|---|---|
| [Pending shares](pending-shares.md), as in 0.4.0 | Members now see only headers, so they have no share before the record. It needs another round, and a way to prove the offset of a lost session, which caused several bugs |
| Let the last resort read the latest records from the witnesses | Free for a create. But the last resort is what remains when the witnesses cannot be read, and a record after a gap has no descriptor |
| Let the client keep the record | Free too, but plain HTTP callers keep nothing, and the record is useless after an erasure |
| Send members the record while it is witnessed | It hides the round trip. It costs 62 messages and 31 syncs per key at every rate, and releases an offset that a recovery may discard |
| Certify a ledger size only once its keys are stored | One committee with 11 absent members would stop every tenant |
| **Wait for receipts from the existing outcome stream** | One round trip and one sync. Under load, a batch shares both among several keys |

## Design

- An operator syncs each batch that has a new key, and sends the keys' ledger indices to all five replicas. So the replica that serves a repeated create knows them too. A cursor would be shorter, but would also cover an outcome that a lying replica has omitted.
- The pause between batches saves CPU time only at high rates. Before a new key it now follows the rate of new keys, so a repair keeps its 500 ms and does not delay creates.
- A late member gets a query, and repeats its poll to the replica that asked. It does not abandon the first poll, so one replica cannot stall a stream that way. It leaves its preferred replica only until that answers.
- A create waits without a limit, since such a key could not sign either. Reads wait at most 2 s per key, or one failed committee would block its tenant's listings.
- Reshares are not delayed. The earlier generation rescues the key, and members keep it until a recorded backup contains it. That exposes nothing, because the ledger and the epoch secret yield the same share.

## Limits

- Members that lie about their disks count. With L of them, 21 − L shares are certain at the acknowledgement, as for a disputed key in 0.4.0. Waiting for all 31 would let one member delay every key.
- A replica tracks the keys that it has applied since it loaded its ledger. After its restart, it answers a repeated create at once. A loss then needs the last resort before the members have polled any replica.
- A compromised replica can skip the wait for its own clients.

## Cost

Not measured yet.
