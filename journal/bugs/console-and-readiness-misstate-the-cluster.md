# The console, `status` and `/readyz` misstated the cluster

## Found by

Models that ran a cluster as its administrators would.

## Symptom, cause and fix

| symptom | cause | fix |
|---|---|---|
| With 11 of 31 witnesses down, the console said "reaches no leader" beside the leader's name, and not that nothing can sign | One text served every failed read barrier | The header and the warning name the witnesses if a leader is known |
| `status` said ready with 20 of 31 witnesses | The shortage blocked only once the lease had expired or writes had stalled | Too few healthy witnesses are a blocking problem at once |
| `/readyz` succeeded on rolled-back replicas | It asked only the replication | It fails while the witnesses report entries that the replica lacks |
| A retiring operator that died was in no problem | The count of offline operators covers only those that can be drawn | A problem of its own names it |
| A stalled repair was "running" | The remedy was a constant | It says "stalled" once a whole scan has moved no key |
| "No key lacks a holder" stood above keys with 30 | The sentence counted usable holders, and the table also live ones | The sentence describes the table |
| Search found no UUID and no spending key, and "Nothing matches" denied a derived address | They were not implemented | It finds a UUID, and a tenant's current keys. An unknown address is reported as possibly derived, which only the tenant can check |
| An administrator who is also a tenant saw the IDs of its closing vaults, although the console promises to show none | It printed every problem of the caller's status | It omits that problem. Another one counts the closing vaults |
| The newest authorizations were on the last page | The ledger lists only forward | Pages go backward, in spans that adapt to the density of the events |

`/readyz` still succeeds during a mere shortage of witnesses. Replicas start before operators, and every replica would otherwise alert for a fault of others.

## Test

These fail without the fixes: `accuracy_test.go` in `internal/replica/console`; `TestStatusIsNeverReadyWithTooFewWitnesses` and `TestRolledBackReplicasSendNoSegmentAndNameTheCause` in `internal/replica/referee/witness`; and `retiring_status_test.go` in `internal/replica/referee`. `interop/console` checks the witness shortage, the searches and the order in a browser.

## Cost

A page of authorizations makes up to 64 queries instead of 16, and its links use `end` instead of `start`. A search reads every tenant's enrollment. `keyforge dev` does not become ready on rolled-back disks; `keyforge up` keeps them running for the recovery.
