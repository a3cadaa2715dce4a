# What an operator does besides arithmetic

## Problem

Under `accusation-flood` at 69e17184, a key took 105 ms of CPU time, 64 of them on operators. Go's profiler sees neither the runtime's monitor thread nor the kernel's switches, so we used `perf record -g` and `/proc`, with 300 operators on 22 cores of a shared AMD EPYC VM. At 174 keys a second, the operators had these counts per key:

| | before | after |
|---|---|---|
| Context switches | 750 | 250 |
| Reads, of which about half find a socket empty | 200 | 190 |
| Writes to sockets and files | 185 | 160 |
| KB read; written to sockets and files | 900; 455 | 870; 445 |

A sample counts for the first row that its stack matches:

| % of the operators' samples | before | after |
|---|---|---|
| The runtime's monitor thread | 7.8 | 2.2 |
| Syncs | 4.1 | 3.0 |
| `stat` | 2.5 | 0.6 |
| Writes to files | 1.4 | 1.5 |
| Sockets, `epoll` and futexes | 8.4 | 8.4 |
| Page faults, interrupts and the rest of the kernel | 3.0 | 2.7 |
| Allocation and collection | 9.2 | 10.3 |
| Enlarging stacks | 1.2 | 0.5 |
| Go's scheduler | 3.0 | 2.3 |
| TLS, and the encoding | 5.5 | 6.2 |
| Arithmetic and hashes | 37.8 | 45.5 |
| The rest, mostly cache misses in maps and copies | 16.1 | 16.8 |

## Method

Two runs of one build differ by more than most of these changes gain. So each experiment gave every operator a random subset of up to seven switches, from a hash of its process ID, and compared the two halves of one run: CPU time per byte received, without the witnesses. One standard error is 0.5%. Unless a figure says otherwise, it is from that method, in percent of the operators' time.

## The monitor thread

An ordinary system call wakes the runtime's monitor, which then polls every 20 µs until the process is idle. If it sees a thread in one call twice, it wakes another thread to take over. [Sockets bypass it](transport.md), but files cannot, because a stalled disk would stop the operator. A busy operator has about 30 file operations a second, and each poll programs a hardware timer, which is expensive in a VM.

A timer slack lets the kernel delay the polls:

| slack of all threads | CPU time | context switches |
|---|---|---|
| 0.25 ms | -3.3 | -17 |
| 1 ms | -5.1 | -31 |
| **4 ms, this kernel's tick** | **-9.1** | **-46** |
| 12 ms, against 4 | -1.0; -0.4 | -8; -7 |

From 4 ms, most syncs end before the monitor has looked twice, so one thread does everything. *Wrong guess:* [an earlier attempt](cpu-per-operation.md#what-failed-or-was-not-built) found no gain from 0.5 ms. A profile's shares did not resolve it.

- **The price** is that a message can wait for a sync for up to 8 ms. So the slack applies only from five sessions a second, while other processes use 60% of the operator's cores. After 25 s at 4,000 keys an hour, no process had it.
- **Only the monitor should have it,** or each timer is late, including those with which the testbed's liars meet their deadlines. Changing one other thread needs a privilege. So `syscall.AllThreadsSyscall` changes all, and each thread restores its own in its next session. A thread that has been parked since can still be late until then.
- **That call waits for threads in a sync,** with the process stopped. It is postponed while any offloaded work runs. A flush of Pebble is not covered.

## Smaller changes

| change | gain |
|---|---|
| The header log counts its 250 ms from the oldest unsynced entry, not from the last sync | 1.4 |
| An unsynced append leaves the comparison of the path and the inode to its sync | 0.7; 0.8 |
| No sampling of allocations, unless the node serves profiles | 1.4; 1.2 |
| Offloaded work reuses goroutines, instead of enlarging a new stack | 0.7, and 0.3 on replicas (profile) |
| Error numbers without `errors.Is`, an array of message types, one allocation for a list of pads | Together at most 0.9 (profile) |

## The testbed's own cost

The adversary wraps every operator. In each session it examined the plan's file, validated the descriptor again, and searched the committee quadratically. That was 3.3% in the profile, and its system calls also woke the monitor just before a dealing. It now draws first, validates only if it cheats, and makes its two calls per session without the scheduler. Its draws are unchanged. **This is no gain of the product, and earlier commits still pay it in a comparison.** A liar's own work, such as reading its key file in each session of `worst-cost`, stays.

## Huge pages

This kernel, like Ubuntu's, gives huge pages only on request, and Go does not ask. A request applies only to memory that is mapped and still untouched. So a server that allocates 32 MiB a second for two samples allocates up to 1 GiB in chunks, advises the kernel, and frees them. Later growth then lands there. An idle one withdraws the advice, because a huge page took about 7 ms to fault in on this VM (estimated from the heap's growth).

| option | result |
|---|---|
| **Replicas, workers and coordinators** | The replicas' time relative to the operators' fell by 4.3, 3.4 and 2.7% in three pairs of runs, the last under `worst-cost`. The first and the last were while the heap still grew, when faults took 2.8 and 4.7% instead of 1.0 and 1.6. Peak memory changed by +10 and -2% |
| The same for operators | 1.5; 1.6. Not kept: the extra collection takes about 20 s of saturation to repay (computed) |
| `MADV_COLLAPSE` after each collection, on operators | 2.1; 0.0. The call itself took up to 4.6% while the heap grew, and it can stall the process |

We have not measured a host whose memory is fragmented, where each such fault first compacts memory.

## Rejected

| option | result |
|---|---|
| Writing headers only with their sync | 4.4; 4.0; 2.8. A killed process would lose 250 ms of them, as [before](operator-storage.md#options) |
| Zeros ahead of the header log's end, and `fdatasync` | 2.2; 0.7; 1.5 with 256 KiB, and 0.4 with 64 KiB. It tripled those operators' accounted disk writes |
| `fdatasync` alone | None. An append changes the size |
| `RWF_NOWAIT`, to write without the scheduler | ext4 refuses it for buffered writes |
| `io_uring` | Containers often forbid it, so it needs a second path. Not built |
| No second sync for a batch of shares | 0.6 to 1.3 (profile). [A damaged log](bugs/damaged-wal-end-passes-as-old-disk.md) would go unreported again. Not built |
| `GOGC` of 75, 130 or 400 instead of 200 | All slower: by 2.7, 1.0 and 1.2. The last pays for 16 MB more in page faults |
| Sharing writes among sessions | A link between a runner and an operator carries 11 messages a second, so halving the writes needs a delay of about 90 ms per round (computed). Not built |
| Encoding a broadcast once | All encoding for links is 1.5% of a replica (profile). Not built |

## Result

`bench --curve mixed --concurrency 256 --faulty-per-committee 10 --fault-mode accusation-flood` for 10 or 12 s after 14 or 15 s, in three alternating rounds on 22 cores of a shared machine. The builds are 69e17184 with only this entry's changes.

| | 69e17184 | with the cheaper adversary | with all changes |
|---|---|---|---|
| Keys a second | 161; 174; 187 | 197; 213; 179 | 234; 221; 198 |
| Operators' CPU time per key, ms | 65; 62; 60 | 54; 51; 59 | 45; 47; 54 |
| Replicas' | 42; 40; 39 | 38; 36; 41 | 35; 36; 38 |
| The ratio of the two | 1.56; 1.53; 1.54 | 1.42; 1.42; 1.42 | 1.28; 1.31; 1.42 |

So about half of the gain is the testbed's. Two earlier rounds, during which the disk filled, had 66 and 131 keys a second, 119 and 149, and 202 and 221.

In the last run, no operator had the slack, because [the meter returned the load since the boot](bugs/other-load-counts-since-boot.md), which had just fallen below 60%. So that run shows the other changes alone, and the slack is most of the product's gain.

## What stands in the way

- **Each operator runs with cold caches.** 300 processes share 22 cores, and each wakes for one message. Looking up 41 pair keys in a map of 300 takes 1.1% of the time, and one reflective allocation per message 0.6%. Beyond the rows above, no function outside the arithmetic exceeds 2%.
- **A key needs 83 messages to operators and their answers.** Sockets, `epoll` and TLS are 12% of the operators' time and 14% of the replicas'. Only fewer rounds or members would lower that.
- **Durability is 7%:** a write per session, three syncs of headers a second, two syncs per batch of shares, and the monitor that they wake.
