# The witness store

## Problem

A restore excludes a segment once X witnesses do not list it. So a witness has two duties: it acknowledges a piece only after its sync, and it never *denies* one that it has acknowledged. The second is the harder one. The disaster that a restore follows is often a power loss on all machines, which leaves a torn write at the end of many stores. A damaged frame at the end looks the same, but was acknowledged.

- If a bad tail counts as damage, those witnesses deny nothing, fewer than X remain, and the restore refuses in the most likely disaster.
- If it counts as torn, one flipped bit turns an honest witness into a liar.

The store also holds 1 GiB, in a daemon of a few tens of megabytes, of which hundreds share a machine.

## Options

Only the chosen one was built. The others were rejected on paper.

| option | result |
|---|---|
| The operator's Pebble database | A write error or a corrupt block stops the process, so a full witness store would stop signing. Pieces would be compacted repeatedly, and emptying the data directory would remove a fence |
| A log with a second sync for a commit mark | Exact, but doubles the sync on the path of every key |
| A log that takes zeroed sectors for a torn write | Zeroing is also a common kind of damage, and a truncated or deleted last file goes unnoticed |
| A log with an unsynced watermark | Chosen. One sync per batch |

## The format

Files of 4 MiB hold frames with CRC-32C checksums, which cover their location. Pieces that arrive during a sync share the next one.

- After each sync, the store overwrites one sector, the *watermark*, with the synced end, the term and the head. It syncs that only when the term changes. Each frame also names the synced size at the time of its write. An invalid frame below either is damage. Any other is a torn tail, which is cut off.
- After damage in the last file, the store keeps its term and head from the second copy, denies nothing, and asks the replicas for a new first position.
- Each file's header describes all earlier files: their latest position, and the size and largest end of the previous one. So deleting a file needs no record, a start reads two files, and memory holds no index. A listing skips irrelevant files, and raises the first position of its page past whatever it cannot read.
- A failed write drops its batch and reloads the store a second later. Loading writes nothing. The store opens each file per write, so it notices a deleted directory.

One double fault remains: a power loss that drops the watermark, together with damage in the very last batch. That is a rolled-back disk, of which the protocol tolerates f.

The tests cut the power at every write of a batch, and require the full coverage afterwards. They also delete, truncate, zero and flip each file at every 97th byte, while the witness runs and before its start, and require that it denies no acknowledged segment and keeps its fence.

## Cost

`go test ./internal/pool/witness -run '^$' -bench . -benchtime 2x -cpu 1`, on ext4 in a virtual machine whose 32 cores had a load average near 400. These are upper bounds, and no comparison with another design was run.

| operation | time |
|---|---|
| Verify, write and sync one piece of 1 KiB, four runs | 1.2 to 3.2 ms |
| The same for 64 KiB | 1.3 to 3.8 ms |
| Start with 1 GiB in the page cache | 13 ms |
| List all 235,000 headers of that store | 1.8 s |

## Departures from the reviewed design

- **Each Merkle leaf names its witness.** A witness does not know its index in the set. One replica could otherwise send the same piece to all of them, and W acknowledgements would decode nothing.
- **Chained segments need no proof.** A correct replica has signed each header, so its end extends its start. The witness requests a proof only across a gap or an overlap. A proof for an earlier head is requested again, because two branches can both extend that.
- **The status does not compare a backup with the first position.** In a young cluster that follows the genesis, although the stores hold every piece. A head report therefore has the start of the oldest piece too.
- **`operator reset` works in place.** The design moved the data directory aside. The shares in it are encrypted under epoch secrets, so the next erasure would have destroyed the only copies of a lost key. A data directory that is a mount point cannot be renamed either. The reset instead turns all shares into unrecorded ones, which are re-encrypted before an erasure, and the replay takes back those that the ledger holds. That replaces the mark and sweep that ran during the replay. As in the design, it forgets the pins of reshares, and keeps credential links and recipient sets.
- **A halted operator sends no heartbeats,** so draws skip it instead of waiting for its dealing.
- **A secret whose registration was lost is never registered again.** This one stored number replaces the rules that compared it with reinstated rotations.

## Not done

- Nothing scrubs old files. Damage there shows only in a listing, where it costs that witness's coverage.
- A compromised leader can displace older pieces with junk records. [Repetitions](repeated-segments.md) no longer do.
