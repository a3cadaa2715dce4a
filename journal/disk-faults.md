# Disk faults under Pebble

Problem: disk faults were tested only on the in-memory store. Pebble was assumed to report every failed write
and every corrupt file through its `Fatalf` or an error.

Method: a cluster of 31 operators under 12 creates and 50 reads a second. One store at a time (Raft log, state,
operator database) was put on a 200 MB tmpfs that was then filled. Then one random bit was flipped in its newest
write-ahead log, table, blob file, manifest or options file. Of 25 trials, 11 stopped the node with an error. In
the others it ran: the bit was in data that was not read, in a tail that Pebble treats as a torn write, or in the
options file. All 2,415 requests succeeded, and all 120,435 shares verified. The assumption was wrong twice.

## A corrupt manifest removed old commits

One flip in the state store's manifest gave "table w has no row 14ff" instead of an error from Pebble. Pebble
treats an invalid manifest record as a torn write and ignores the rest of the file. It drops the tables that those
records added, and replays the later write-ahead logs. The result is not an old disk, which the rejoin rule
covers, but a current one with a gap. The ledger noticed only because the gap was recent. With an older gap, a
replica would have reported issued keys as not found. In a store of four keys, a flip or a truncation at 109 of
196 offsets opened without a key.

| option | result |
|---|---|
| Refuse any invalid manifest record | Also refuses a torn write, so a power loss could need an administrator |
| Require the write-ahead log that the manifest names | Needs Pebble's private record format, and a log of that number need not exist after a start |
| Chain all commits with a counter key | A tombstone per commit, and an order among concurrent commits |
| Store the size and CRC of the synced prefix beside the manifest | Chosen. Detects all 196, accepts a torn tail, and costs one small synced file per flush or compaction |

Only the last was built.

## A full disk caused a panic

After a failed unsynced write, Pebble panics in the next commit. The first fix recovered that panic. It failed in 5
of 10 runs: if the failure meets a log rotation, Pebble unlocks a mutex twice while unwinding, which is fatal and
hides the cause. The store now wraps Pebble's file system and exits at the first failed write or sync: 40 of 40
runs name the cause. Setting a file system also removes Pebble's slow-disk monitor, which had no listener.
