# Protocol version 7

## The problem

Release 0.5.0 runs protocol version 6. Two of its worst bugs are ledger rules: the witness set has no minimum size, and a link with a policy outranks every later replacement of the spending key. A stored ledger must replay unchanged, and two releases must never apply one record differently.

## Options

| option | verdict |
|---|---|
| Keep version 6, and let the leader refuse to propose the harmful records | One compromised leader still commits them, and a cluster that already has a set of one keeps it |
| Change the rules of version 6 | Stored ledgers would replay to other witness sets, so their certified checkpoints would no longer follow |
| Add version 7 | Chosen. It costs one more upgrade, with the pause of [the previous one](upgrade-to-version-6.md) |

Sessions, signatures and evidence have the formats of version 6.

## Details that were not obvious

- A last resort selects a version, because its ledger may be of any age. The stored ones select 6, and must keep doing so. The action therefore has two new kinds, which select 7.
- This is the first upgrade of a ledger that has witnesses. The leader starts none of its machines before the selection, and so proposed no segment either. The entries that were unwitnessed when the replicas restarted then stayed uncertified, every read that waits for the whole ledger failed, and the archive never reached the size that the selection required. The loaded upgrade test showed it at once: "an archive has reported 701 of the 704 ledger entries". The leader now proposes segments while the upgrade is pending.
- `previous_program` supports only 0.5.0. That release knows every setting, so the supervisor no longer removes any.
- The guide's `cp -n keyforge keyforge-previous` would have kept the program of the upgrade before. The copy now has its release in its name.

## Fixtures

`vectors/v6` was written by the programs of dbe2ef61 alone. Its three clusters have an ECDSA key, a tenant with approvers and a replaced spending key, pruned entries, an encrypted archive, witness stores, an opening that no witness has stored, a last resort and a recovery without a loss. The first attempt waited for pruning in a loop of reshares, and took 3 MB per cluster instead of 1.
