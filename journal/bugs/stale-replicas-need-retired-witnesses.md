# Five replicas waited for retired witnesses

## Found by

A model that tested replication and witnesses on real processes, at dbe2ef61.

## Symptom

Two replicas were down while 11 of 31 operators were replaced. All five then restarted, two others with empty disks. They had the whole ledger and all current witnesses, and served nothing.

## Cause

A replica stores its witnessed size before it signs a change of the set, so three disks had it, and one remained. Adopting a size takes two peers. The other four needed a quorum of the replaced set.

## Fix

While a replica needs more than one set, it asks one member of the latest set per tick for its certified checkpoint. A checkpoint that the ledger contains raises the witnessed size, as one from a peer does. The check after a start still needs the witnesses' heads.

| option | why not |
|---|---|
| Adopt the size of one peer | A compromised replica could have unwitnessed entries certified |
| Store the certified checkpoint of each change on the replicas | The remaining disk can fail between its signature and that write, and no existing disk has one |
| Infer it from the heads of the new set | Segments are pipelined, so a later head proves nothing about earlier entries |

## Test

`TestReplicasPassAReplacedSetOfWhichOneDiskKnows` fails without the requests. The script passes, and the simulation has the fault.

## Cost

Four small requests a second per replica while a change of the set is unwitnessed. The checkpoint must have the current replica keys.
