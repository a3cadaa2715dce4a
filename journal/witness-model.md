# A model of the witness protocol

## Problem

The reviewed design of [witnessing](../docs/witnesses.md) had been corrected on paper, and only an earlier form with one witness set had been run, with random seeds. Its rules for terms, set changes and deleted pieces interact as in Paxos with reconfiguration, where errors need five or six specific steps.

## Options

| option | result |
|---|---|
| More random seeds | The simulation does that with the real code. It shows no absence of errors |
| A model in Promela or TLA+ | Not tried. It adds a tool to CI, and ledgers as strings are awkward there |
| A breadth-first search in Go | Chosen: `internal/testbed/witnessmodel`, about 500 lines, which CI runs |

## The model

A set has four witnesses, of which one lies, so W = X = 3 and k = 1. Three abstractions keep the states few.

- The liar has no state. It acknowledges everything, and the search tries every listing that it could send. That includes a rolled-back disk.
- Replicas are only the ledgers that they commit in each term. Those never stop sending, which covers returning machines, reordering and retransmission. An equivocating leader is two ledgers in one term.
- A restore is one step, from any certified prefix and any subset of the fenced witnesses. A forged marker may extend its result.

Every state must satisfy three properties. No two certified ledgers conflict. Every marker and every recovered ledger holds all that earlier terms certify, even afterwards. Without a fork or deleted pieces, a restore completes when the honest witnesses respond.

| search | entries | fences | deletions | states, without a violation |
|---|---|---|---|---|
| Three fences, so two recoveries | 1 | 3 | | 7,229 |
| Overlapping segments | 2 | 1 | 2 | 68,064 |
| A fork | 2 | 1 | 2 | 32,354 |
| A fork with three deletions | 2 | 1 | 3 | 82,012 |
| A fork at a change to a disjoint set | 2 | 1 | | 4,400 |
| A recovery with overlapping segments | 2 | 2 | | 811,694 |
| A recovery with deleted pieces | 2 | 2 | 2 | 4,960,238 |
| A recovery after a fork | 2 | 2 | | 182,813 |
| A recovery at a set change | 2 | 2 | | 186,268 |
| A recovery with three entries | 3 | 2 | | 1,689,766 |

Three fences with two entries were not searched.

`go test ./internal/testbed/witnessmodel -large-bounds -timeout 1h` runs all of them. Removing any of twelve rules causes a violation, which a test checks.

[A second model](emptied-witness-stores.md#checks) has the check after a start. This one omits the last resort, replaced keys, erasure coding with k above 1, and a store that is emptied during a recovery. The simulation covers those with seeds.

## Corrections to the design

| design | fault | correction |
|---|---|---|
| The reader continues once all witnesses have responded, even if fewer than X cover the index | After a fork, a witness that had deleted the certified piece neither lists nor denies it, and the liar supplies the other branch. The model finds this in five steps | Such an index needs a later certified checkpoint that the rebuilt ledger contains |
| Requiring X at every index, which was the first correction | A young cluster's stores start after its first entries, so it could not restore without a backup | The same anchor. A store starts at a certified checkpoint, and shows it |
| A store's first index is the median of three reported sizes | A last resort can shorten the ledger below it, after which nobody covers the new entries | The first position is a term and an index |
| Headers verify under the authority at their start or a later one | A reader that lacks a later authority change would discard a witnessed header, and end early | Listings carry the changes. A witness with an unverifiable header counts as absent |
| The smaller certified size of the markers | One forged marker forces witnessing from index 1, by sets that may be gone | The second largest |
| Two peers' checkpoint signatures end the check after a start | One replica can replay an old certified checkpoint to lost machines | Only the peers' own messages count |

Only the first was confirmed by the search. The others come from writing the model down.

A wrong guess: deleted pieces alone seemed to need the anchor, with an abandoned entry of an earlier term. They do not, because a ledger of that term is then never covered.

## Limits that remain

- A witness whose store is emptied forgets its fence and its head. It counts among the f for a recovery or a fork that is under way.
- After an equivocation, a restore can find two undenied segments in one term. It refuses, and only the last resort continues.
