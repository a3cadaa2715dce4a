# Bounding a replica's memory in bytes

## Problem

The API's quotas counted each caller's calls, and the links' budgets charged a flat price per query. Neither knew the size of an answer, and nothing bounded the sum over callers. One tenant, or ten operators, could crash replicas of 2 GB within their limits.

## The API

Every call reserves memory from one budget of 400 MiB: four times its messages' size plus 16 KiB, and at least 32 KiB. A list is charged element by element, other large answers by an estimate before they are built, and every answer by its size until it is written. A stream is charged for its buffers.

| option | verdict |
|---|---|
| One semaphore, with waiting | Not built. A caller that does not read would hold it for two minutes |
| A fixed share per tenant | Not built. The number of tenants is unknown |
| Each caller may hold a multiple of what is free (kept) | One class of one caller gets at most 2/3, and one caller 4/5. Nothing is preempted |

Several slow callers leave little, so a further 64 MiB serves each class of each caller up to 1 MiB.

These are the largest answers for committees of 31. They are calculated from the limits and typical records, not measured.

| method | largest answer | charged |
|---|---|---|
| `ExportKey` | 68 KB per generation, refused above 48 MiB | In advance, by generations |
| `StreamKeyFile`, `ExportLedger` | Unbounded, in chunks of 32 KiB | 1 MiB, and 4.3 MiB if resumable |
| `BackUpReferee` | The same | 16 MiB, and 4.3 MiB if resumable |
| `ReadArchivePage` | 4 MiB and one entry | In advance |
| `ListKeys` | 500 certificates of up to 45 KB | By element |
| `GetKeys` | 64 such certificates | By element |
| `ListVerdicts` | 500 records of evidence, each up to 256 KiB | By element |
| `ListAuditEvents` | 500 proved records of about 1 KB | By element |
| `ListUnappliedEntries` | 2.5 MB. A waiting replica also applies up to 64 MiB of its log in memory, for one call at a time | 1 MiB in advance |
| `ListMissingKeys`, the console | About 1 MiB, growing with the pool | In advance |
| `GetCredentials` | 256 credentials of about 600 bytes | In advance |
| `ExportEvidence` | 1 MiB; usually under 128 KiB | In advance |
| `CreateKey`, `GetKey`, `ReshareKey` | One certificate with 62 credentials, about 80 KB | When built |
| `GetStatus` | About 60 bytes per operator and tenant, and 16 per key with failed holders | When built |
| `Sign`, `AuthorizeExport`, `CheckKey`, `GetSession`, `GetVault`, `GetAddress`, `CloseKey`, the four methods for spending keys, `SubmitAdminAction`, `RecoverReplica`, `TransferLeader` | A few KB | The minimum covers 4 KiB |

## Links

An operator's queries wait in its own queue, and the queues take turns, so at most 32 answers are being built. The sender pays 20 ns per byte of each answer. A burst ends after 4 MiB of answers. Once the operators' links that each hold 1 MiB unsent hold 128 MiB together, the largest closes.

| request | largest answer | bound |
|---|---|---|
| `CertifiedOutcomeQuery` | One claim, about 110 KB with recovery data | The queue |
| `ExportQuery`, `ClosedKeyQuery` | One proved record, a few KB | The queue |
| `SessionQuery`, `StatementQuery`, `ShareConfirmation` | Under 100 bytes, or none | The queue |
| `CertifiedOutcomeRequest` | 1 MiB and one claim | One per operator at a time |
| `RetainedRecordRequest`, `OffsetRequest` | One page; 256 proofs | One per operator at a time |
| `Refusal` | The dealings of one session, which are already in memory | 8 per session, and the links' limit |
| Evidence, `LateHeader` | Under 100 bytes | 24 per peer |
| `Heartbeat` | The directory | 20 a second, and the links' limit |
| A replica's `ApprovalRequest`, `OwnerRequest` | One signature; 1,024 | A follower's budget; none |

## Not bounded

- The final empty frame of a response is sent after its handler has returned. [Later responses](bugs/unread-socket-is-unbounded.md) on a blocked socket are counted, but not those that were flushed just before it blocked.
- Each link may hold one received frame, and up to 1 MiB unsent. The sum grows with the number of operators that misbehave.
- Replicas' requests to each other are trusted not to flood.
