# A minimum size for the witness set

## Problem

At version 6, the set was whatever the eligible operators gave, and its fault count followed from its size. An outage of the pool beyond `repair.lost_after` [shrank it to one member](bugs/lost-pool-shrinks-witness-set.md). Retirements, ejections and a last resort could shrink it too. The model had sets of a fixed size, and no seed of the simulation ever lost an honest operator.

## Options

They were compared on paper, for a pool of 31.

| option | outcome |
|---|---|
| Only stop recording losses during an outage | Needed, but not enough. Losses one after another, each witnessed, still lead to a set of two, and so do immediate retirements |
| Keep the previous set while the result is too small | An admitted operator would join no set until ten losses were all replaced, and a last resort could keep a set of one |
| Keep f = 10 in a smaller set, and raise W | With 25 members, W = X = 18 instead of 21, so it tolerates three more absences than the choice. But a restore that survives ten faulty stores needs 31 members anyway, and replicas, workers and restores would each need a fault count per set |
| **Fill the set to a committee's size** | Chosen. The quorums and their proofs stay as they are. A filler that runs is a witness like any other, and one that does not is one of the ten absences |

Fillers are ordered by how likely they run: retiring, lost, removed. Previous members come first within each group, so the loss of a member of a minimal set changes nothing.

## The exception

A last resort from an old ledger may have to retire 15 of 31 operators, and then admit their replacements again. A set of 31 could never witness that. So a last resort that leaves fewer than 21 operators starts with those alone, and the set grows with each admission. It does not jump to 31 at the 21st, which would need all 21 to run. No key can sign with fewer than 21, and no suspension ends until the set is full. So only the administrators' own records and the tenants' enrollments depend on the small set.

An ordinary retirement is rejected if fewer than 21 witnesses that are not lost would remain. An immediate one is not, because it answers a stolen key file.

## A version 6 cluster that is stuck

Its ledger has unwitnessed entries of a set whose members stay away.

| option | outcome |
|---|---|
| The last resort | It suspends every tenant, although nothing is lost |
| A recovery without loss | It needs denials from the same absent members |
| Count all entries before the selection as witnessed, as version 6 did | That relies on an archive, which holds only certified entries, and so lacks exactly these |
| **The selection's set also witnesses the entries of every earlier small set** | Chosen. The ledger cannot know how far it is witnessed, so the rule names all small sets. A replica uses it only above its witnessed size |

A restore that has not reached the selection still derives the small set, whose members may deny what others have witnessed in their place. So it refused to end in a small set of version 6, until that proved [too strict](bugs/neither-release-restores-during-upgrade.md). It passes through one if the later segments are listed and a certified checkpoint confirms them.

The first run on real processes failed: `admin submit` passed a read barrier, which needs the stuck set. An upgrade now skips it, since its proposal confirms the leader anyway, and has [a condition of its own](bugs/selection-commits-on-unconfirmed-ledger.md) on the witnesses. The condition on the archive could not be met either, and now applies only to a ledger without witnesses.

With 0.5.0 stuck on "1 of the 2 witnesses" and one operator away, the upgrade resumed service. A restore from a backup older than the outage then completed without a loss.

## What it costs

- A pool of 31 with ten lost or removed operators needs all other 21 for reads and writes, where 14 sufficed. Its keys needed all 21 before as well. An eleventh that is gone for good means the last resort, so replacements must be admitted in time. Larger pools are unaffected.
- A restore of a version 6 ledger that ends in a small set needs denials from all but ten operators.
- Rates and latencies were not measured. The work per key and per segment is unchanged. Filling sorts the pool once per loss, return or removal, and only while it is too small.

## Limits

Entries that only a small set of version 6 has witnessed stay that weak until a backup holds them, which `status` asks for. If three replicas are rolled back past such entries just before the upgrade, the full set may not notice.
