# Upgrading to a release that runs one protocol version

> **Superseded in part** by [protocol-version-7](protocol-version-7.md): the previous program receives every setting.

## The problem

Releases up to c5569bf2 ran several protocol versions, so that nodes could restart one by one. That took 89 version branches and several flags hidden in nonces and message suffixes, and tests with two old builds. Version 6 runs alone. But 300 independent operators cannot all restart in one minute, and the administrators need a way back.

## Options

| option | pause | verdict |
|---|---|---|
| Keep mixed versions | None | The cause of the version branches. Witnessing would also need a mode in which it is optional |
| Everybody restarts at an agreed time | As long as the 21st holder of each key takes: hours | Still possible, by omitting `previous_program` |
| The new program supervises the previous one | The longest request took 7.7 to 8.3 s in three runs without witnessing, and 8.3 and 9.5 s with it | Chosen |

The figures are from `TestLoadedClusterRollsBackAndUpgradesWithoutAFailedRequest`, with 7 operators on a 32-core machine that other tests were loading, at load averages of 50 to 350. They include a switch that is rolled back: two restarts of all replicas, and two switches of every node.

## Departures from the reviewed design

- **The supervisor learns of the selection from its probes.** The design stops it once the node "has stored the certified selection", but a coordinator stores nothing, and the operator's store belongs to whichever program runs. A replica's response to a probe has its ledger's version. Three authenticated responses are the same evidence as three signatures of a checkpoint, and the supervisor then creates `NAME.version-6`. No code in the operator or the coordinator knows of upgrades. For up to 3 s after the selection, three replicas with old disks could still switch a node back.
- **Archivists have no `previous_program`.** They use only the API, which did not change, and the new program replays every earlier record. The test runs the new archivist through the upgrade, the rollback and the second upgrade.
- **The replicas do not hold the signed selection.** `admin submit` repeats its request until the conditions hold, like any other waiting request, so no replica stores or forwards anything.
- **`status` lists the nodes that are missing,** not those that probe, since they are the ones that need action.
- **A leader below version 6 starts none of its state machines.** Gating only the proposals would let them resume sessions of a version whose code is deleted. The gate on proposals exists as well, for the machines that run on every replica.

## Details that were not obvious

- Every release refuses unknown keys, flags and `KEYFORGE_` variables, so the previous program cannot read a configuration that has `previous_program`. The supervisor encodes the loaded settings without it, and passes them on standard input. A temporary file would need a writable directory. A new setting must therefore be `omitempty`, get its default where it is used, and be cleared in `newPreviousProgram`.
- The supervisor creates the witness directory when it starts. Otherwise an operator whose directory is not writable would count as ready, and fail in the middle of the outage.
- A dialer offers both ALPN names. If it offered only the new one, an old replica would answer with an alert before it has proved its key, and anybody on the path could downgrade the node.
- Without three responses, a node starts on the new program. That is harmless before the selection, whereas the previous program after it is not.
- The replicas switch back and forth only by restarts. A Raft entry that a new leader writes before the selection is empty, which both releases accept.

## What failed

- The refusal of an early selection first had the reason `NO_QUORUM`. A follower then reported "no leader is reachable". It is `IN_PROGRESS` now.
- The compatibility tests ran their own binary through a symbolic link. `keyforge dev` starts nodes by `os.Executable`, which resolves the link, so 20 nodes each ran the test suite. The binary is copied now.
