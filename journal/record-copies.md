# The copies of a key record on the replicas

## Problem

A disputed key's record has 14 KB. The leader sent it four times, and each replica wrote it four times, and decoded it three to four times. On [the fleet](where-the-time-goes.md), that was the largest part of a replica's 1.6 ms per key.

## Decisions

- The leader omits the record from its Raft messages to the followers that have signed it.
- A log that grows fast keeps no applied entries, so that Pebble deletes them before it writes their memtable.
- The ledger keeps the last second's records decoded, and hashes a record from its encoding.
- A replica verifies the replicas' signatures of a Raft batch together, and not its own.
