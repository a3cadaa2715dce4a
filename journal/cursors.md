# Cursors across a recovery

> **Superseded in part** by [recovery-records](recovery-records.md): only the last resort reuses ledger indices.

A recovery reuses ledger indices, so an index alone does not say what its reader has seen.

A cursor is a ledger index in the low 40 bits, and 23 bits of the latest recovery's digest above them. Without a recovery it equals the index, and it fits the existing parameters.

| value passed | the listing starts |
|---|---|
| A cursor of the latest recovery, or any index before a recovery | There. It is refused beyond the ledger's end |
| A plain index after a recovery | There, or at the smallest size from which any recovery continued, if that is lower |
| A cursor of another recovery | At 0 |

## Rejected

- Refusing only indices beyond the ledger: the ledger regrows.
- Accepting a plain index that holds a verdict: reinstated verdicts are packed at the start of the lost range, so a later one can take the index of an earlier one. Only SDKs of earlier releases get this rule, because they refuse a repeated verdict.
- Refusing every reused index: a program that stores indices could never read a second page again.
- The verdict's ordinal: a verdict of the last moment can be lost.

## Limits

A version 3 ledger records no recovery, so it refuses only an index beyond its end. Two recoveries have the same 23 bits with a probability of 1 in 8 million.
