# Splitting the ledger

## Problem

`ledger.View` had 166 methods in one package of 70 files: the Merkle log, the transitions, every query and the planning of repairs. Any of them could read or write any field, so a change of a listing could change how a stored ledger replays. About 85 comparisons of protocol versions said *when* a rule began, and not *what* it was.

## Options

None was measured, except that the roots and rows stay identical.

| option | result |
|---|---|
| Three types that callers hold separately | Every state machine's interface and about 200 uses of `ledger.View` would change, for no further guarantee |
| Three packages whose views embed each other | Chosen. Imports enforce the direction, and call sites keep their method names |
| One interface for each version's rules | 50 methods for each version, nearly all constant |
| One struct of named flags, with one table | Chosen. A flag can also end, as those of the earlier recoveries do at version 6 |

## Decision

`log` holds entries and proofs, `state` the transitions, `query` the reads that no transition needs, and `referee/plan` the repair scan and the draw estimate. `ledger` publishes views and rebuilds. Row keys and decoding are in `ledger/internal/table`, which no other package can import.

The plan listed ranking under `referee/plan`. Only the ranking of keys to repair moved, because `Open` ranks operators. Reading a segment is in `query`, because an entry's owner is a row of the state. The audit index is written by `state`, since its bytes count in the stored head. `plan` has no version branch: a replica below version 6 plans nothing.

The version marker served only programs that can no longer connect. The code that completes the selection of a halted replica stays, because it opens stored data.

`TestStoredLedgersReplayToTheSameRootsAndRows` pins the root and a digest of all rows for eight stored ledgers of five versions. The released code computed them.

## What remains

`ledger.View` still offers all methods to its holder. State machines narrow it with their own interfaces. Most tests stay in `ledger`, because they drive all three packages through one fixture.
