# Bounds over all tenants

## Problem

[Key checks](bugs/key-checks-collapse-the-cluster.md) within their quota had stopped the cluster. So we listed what makes other nodes work, and ran the methods for 100 tenants. Three more [stopped it](bugs/calls-within-their-quotas-stop-the-referee.md).

## API methods

Every handler computes in one of two slots per processor. It holds none while it waits.

| methods | work of other nodes | bound over all tenants | held until |
|---|---|---|---|
| `CreateKey`, `ReshareKey` | A session | The leader's limiter | The key is certified |
| `Sign` | A record and two rounds, or ECDSA | The limiter, and the scheme's jobs | The result or its timeout |
| `CheckKey` | 31 proofs | 16 and 256 checks | The 21st and the last proof |
| `AuthorizeExport`, `CloseKey`, `EnrollSpendingKey`, `CancelEnrollment`, `ReplaceSpendingKey`, `AcceptLoss`, a redraw | A record | Per replica, [separately](bugs/thief-blocks-replacement-in-peer-slots.md): 64 objections, 512 redraws, one enrollment per tenant, and 64 others | The commit, at most 2 s. Not the operators' copies, which they request |
| `AttestLink` | A signature by every operator | 16 new rounds per replica, and one round per tenant | The round's end or its first repetition |
| Reads of keys with `prove_tenant`, or of vaults from before tenants' hashes | A signature per vault on each replica | 512 vaults per replica, shared with the records | The first answer, at most 2 s |
| `GetStatus`, `GetSession`, and the leader's methods on a follower | The leader's handler | 128 per follower | The response, at most 250 ms |
| All other reads, listings, watches and exports | A read barrier and a checkpoint | Concurrent calls share both | |
| `SubmitAdminAction`, `BackUpReferee`, `ReadArchivePage`, `TransferLeader`, the recovery's methods, the console | Records, reads | Only each caller's quota. No tenant may call them | |

## Messages between nodes

This table is from reading. [Security](../docs/security.md) has the rates.

| messages | bound |
|---|---|
| `KeyRequest`; assignments, deal requests, updates, drafts and approvals; signing assignments and their rounds | The limiter. A member also has a quota and a debt per replica, which [invented sessions](bugs/invented-sessions-keep-an-operator-busy.md) evade |
| Possession challenges and their relays | The window of checks, and the sampler's pace |
| `OwnerRequest`, `LinkQuery` | The pools above, on an honest sender. From a compromised replica, only its link's limits |
| Evidence, late headers, confirmations, and operators' queries for outcomes, records, sessions, statements and exports | One [meter](fair-share.md) over all peers |
| Orders and requests for pads | A credit per dealer, and a rate per replica |
| Audits of unused dealings; ECDSA setups | Meters of their own |
| Requests for link pages; heartbeats; epoch registrations | A rate per operator, and none over all |
| Raft, segments, checkpoints and outcome streams | They follow the ledger, in batches |

## Options

| option | verdict |
|---|---|
| Lower quotas | They bound no sum, and break callers |
| A slot for the whole call | Reads wait for a round trip, so 12 slots would allow 150 a second at 80 ms |
| Pace only the starts | Calls are cheap until their barrier, and then all continue at once |
| Slots that a wait releases (kept) | Each wait must use `RunBlocking`. A slot expires after 250 ms, so a missed one only slows the replica |
| Only those slots | The leader still drowned in forwarded calls: creates took 4.7 s beside `GetStatus`, and no signature completed beside `GetSession` |

## Runs

31 operators, five replicas and two coordinators shared six cores with other programs, at a load average of 90 to 400 on 32. The load lasted 10 s, with a backoff of 250 ms after a refusal. Another tenant made creates, reads and signatures, each with a timeout of 10 s. Each figure is one run, and gives its slowest create in seconds.

| method | calls per tenant | before | after |
|---|---|---|---|
| `GetStatus` | 512 | **None succeeded** | 1.1 |
| `ExportKey` | 512 | **None** | 3.9 |
| `GetKeys` with `prove_tenant` | 64 | **None** | 2.9 |
| `CancelEnrollment`, refused | 512 | 7.4 | 3.4 |
| `CheckKey` | 32; 512 | Not run; 8.9 | 0.7; 5.0 |
| `CreateKey` | 512 | 5.7 | 3.8, 4.5, 6.0 and 8.2 |
| `GetKey`; `GetKeys`; `ListKeys` | 512; 512; 80 | 0.5; 1.0; 1.7 | 0.9; 1.2; 0.8 |
| `Sign` | 200 | 2.8 | 0.6, with a generator that fell behind |
| `ExportLedger`; `StreamKeyFile` | 80 | 3.4; not run | 3.6; 1.4 |
| `GetSession`; `GetVault`; `GetAddress`; `GetSpendingKey`; `GetCredentials` | 512 | Not run | 3.0; 2.0; 1.0; 0.9; 0.6 |
| `ListEvents`; `ListVerdicts`; `ListAuditEvents` | 512 | Not run | 1.8; 1.5; 1.3 |
| `AuthorizeExport`; a redraw; `ReplaceSpendingKey` | 64; 64; 1 | Not run | 0.4; 0.6; 1.8 |
| `CloseKey`, refused; `AttestLink` | 512 | Not run | 1.2; 1.3 |

No call of the other tenant failed afterwards. From 3 to 5 s after the load, its rate was at least four fifths of that before the load, except in five runs. **It was 0 in one of the four runs of `CreateKey`, and 71% in another.** The first most likely had [creates that a follower had failed](bugs/failed-relays-keep-their-creates-queued.md), which is fixed. In the second, the leader started no abandoned request, and the processors stayed full for 3 s after the callers had left. `ExportKey`, `Sign` and `ListAuditEvents` each missed once, and met it when repeated. The rate before the load itself varied from 4 to 49 keys a second.

These runs do not reach every quota. The quotas apply per replica, and the generator spread its calls over all five. Its four shared cores could not keep more than 51,200 calls busy, so creates, signatures, reads and watches stayed far below theirs. Beyond about 12,000 calls a replica refuses, and **nothing bounds the cost of refusals** to callers that ignore the retry delay. `EnrollSpendingKey`, `AcceptLoss`, `ExportEvidence` and ECDSA did not run.
