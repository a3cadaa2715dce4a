# The simulation misjudged a partial disk, a disconnected disk and a worker's segment

## Found by

Seeds 7212, 7694, 1498, 1555, 3943, 4424 and 7870. One model traced them, and another reviewed the changes.

## Symptom, cause and fix

| report | cause | fix |
|---|---|---|
| "inconsistent ledger" | The simulation loaded a partly copied state, which a replica discards | It counts as empty |
| No convergence, with a simulated write failure | The end of the faults missed the disk of a disconnected machine | Its return cancels the failure |
| "sent a segment of a rolled-back ledger" | A separate worker still held a request from before the rollback | A worker may send a prefix of the ledger from before the rollback |

The last changes a check. It is as strict for the replicas: the newly allowed segments end after the acknowledged key, which no rolled-back replica has. Any other branch is still reported, also from a worker.

## Test

Six of the seeds failed just before the change, and passed after it. Seed 4424 had another schedule by then.

## Cost

None.
