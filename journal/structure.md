# Names, overlapping mechanisms and large types

## Problem

At c5569bf2, five terms had several meanings in the code, ten loops computed their own backoff, and four types had 110 to 230 methods. We counted methods by receiver, and listed every identifier that contains one of the terms.

## Names

| term | its one meaning | other meanings, and their names now |
|---|---|---|
| generation | How often a key has been reshared | The order of a cluster's machines is an *era*. A setup cache has an `erasureCount`, and a test network a `dropCount` |
| grant | A tenant's authorization that holders check | A leader's permission to rejoin is the `rejoinEntry` |
| recovery | The administrators' permission to continue after a disaster | `RecoveryData` and `RecoveryKey` are qualified, as in the glossary. `protocol.Recovery` was the former |
| pin | A key's commitment to its credential chain | Epochs are *retained*, processes have an *affinity*, and a TLS configuration *verifies* |
| witness | An operator that stores the ledger's pieces | None, outside Bitcoin's own term in `chain/bitcoin` |

A pinned checkpoint keeps its name, because the released API has a message `Pin` for it. Another internal name would have made two for one thing.

## Mechanisms

- **Backoff.** Delays double in `eventloop.ComputeBackoff`. The dialer keeps its own step, because each failure selects another limit.
- **Load.** Every role measures with `cpuload.Meter`, and the scheduler reads one `scheduler.Load`.
- **Clocks.** Two kinds remain. An unsigned `ClockSample` compares a replica with its peers and the operators. A signed `ClockReading` is part of stored records, whose replay cannot change. Signing every sample would cost four signatures a second on each replica, and remove nothing from the ledger.

## Types

| type | methods at c5569bf2 | now | what left it |
|---|---|---|---|
| `ledger.View` | 166 | 135 in `state.View` | The log and the queries ([ledger-split](ledger-split.md)) |
| `replication.Node` | 230 | 218 | Impairment, handover and placement are `health.Monitor`, which knows nothing of Raft |
| `client.Client` | 129 | 152, of which 69 are exported | The trust files have their own types |
| `apiserver.server` | 110 | 109, of which 33 are handlers | Quotas, memory, connections and streams have their own types |

**The last three are still large.** New features added as much as the moves removed. Rejoining, exclusion and catch-up share the node's phase, peers and log, so packages for them would export nearly all of that state. We did not make that move in the code that protects acknowledged entries.

The move of `health` changed one rule: a new leader's wait for a better site starts with its election, instead of with its first applied entry.
