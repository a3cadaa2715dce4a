# Replicas that lack a selected version

> **Superseded in part** by [ledger-split](ledger-split.md) and [upgrade-to-version-6](upgrade-to-version-6.md): the marker was removed once only one version ran.

## Problem

The builds for versions 3 and 4 apply the selection of a version that they lack, and then apply later commands under their own rules. A replica that was down during an upgrade therefore [forked its ledger](bugs/old-replica-forks-at-version-4.md). Version 5 changes ledger rules again, and the released programs cannot be changed.

They have one way to halt: a Raft command whose first byte is above 1, once the ledger's version is above their own. Before that, they reject such a command.

## Options

None was measured. They were compared by the cases that they leave open.

| option | why not |
|---|---|
| Send the selection itself in a new format | Its version is not selected yet, so an old build rejects it, and stays ready with a ledger that never grows |
| A new format for every command at version 5 | Commands that the leader has proposed before it applies the selection still have the old one. It does not protect a selection of version 4 |
| Refuse Raft traffic to an old replica | Replication messages carry no version. Entries in flight still arrive, and a replica with an empty disk does not know which peers to refuse |
| Only refuse the selection while a replica is down | A lost machine would block the upgrade, and a replica can be rolled back afterwards |

## Decision

- **A marker.** The leader proposes the one-byte command `02` directly after each selection, in the same batch. An old build that lacks the version halts there, and every other replica rejects it, so no ledger changes. Each leader of an upgraded cluster also starts its term with one, for a replica that rebuilt its ledger from entries, and for a selection of version 4 by 36c4681.
- **A head row that old builds cannot decode.** At version 5 it has one more field. They refuse to open such a data directory, and refuse a copy of the state before they use it. The sender needs no knowledge of the receiver's build, but an old replica that still has a state repeats the copy until it is upgraded.
- **This build halts at the selection itself,** so a later version can also change what the selection writes. The CLI no longer signs an unknown version, because a faulty leader could commit that and halt everyone.
- **The state of a halted build opens.** Its last record is the selection, with the rows of that build. The next command, which is the marker, writes the missing rows. The store then equals its peers' byte for byte, which a state transfer needs. An old head row after any other record is refused with the remedy.
- **An override.** The marker makes a selection safe while a replica is down, but that replica then stops on its return. So administrators must ask for it.

## What remains

- Raft can split a batch between the selection and the marker. An old replica that receives only the selection, and is then elected because the leader dies before a quorum has the marker, can propose a command before any marker. That needs the override, and a replica that returns within that instant. It was not reproduced.
- If 36c4681 selected version 4 while a replica of cb8afe3 was down, that replica still applies the commands up to the first term of this build. It is then refused at its next start, unless it had rejected all of them.
- An old `referee restore` applies a version 5 backup under its own rules. This build refuses the resulting directory.
