# An approved request could be submitted again until it expired

## Found by

A model that reviewed the credential chains.

## Symptom

Each `signature submit` of one file added a record and a signature, for up to 24 hours. A thief with the spending key and an old file obtained a transaction that the tenant had signed and then discarded.

## Cause

The approvals cover no request ID, and the ledger kept no account of them.

## Fix

From protocol version 7, the ledger stores a row for the approval digest and the leaf of each record, and rejects a second one. The SDK derives its default request ID from the request, so a repeated `submit` continues under the first record.

| rejected option | why |
|---|---|
| Renew an expired authorization under the same request ID | The thief uses that ID too |
| Consume the approvals once the signature is complete | A second record per signature. A lost response, or one failed input of a PSBT, still needs new approvals |
| Store the signature, and return it again | The thief receives it, and the ledger links child keys to their transactions |

No design gives both: the referee cannot tell a retry after a lost response from a replay.

## Test

`TestApprovalsAuthorizeOneRecord` in `internal/replica/apiserver`.

## Cost

A request that has a record and no signature after five minutes must be approved again, and so must a PSBT of which one input has such a record. A client of the API must keep its request ID for retries. Each approved signature adds a row of about 40 bytes. Holders do not check.
