# Certified records

> **Superseded in part** by [witness-writing](witness-writing.md): a replica signs a checkpoint only once its entries are witnessed.

## Problem

Operators and the SDK believed whichever replica answered. Tests against bc3c82c showed one follower extracting a private key, with forged outcomes and possession challenges, and erasing live epoch secrets. One replica could also delete evidence, pin a checkpoint that no ledger extends, and return an uncommitted or another tenant's key.

## Agreeing on a size

Replicas apply records in different batches, so they do not sign the same sizes by themselves. Only the last option was built.

| option | cost |
|---|---|
| Everyone signs every key's index | Grows with the keys, not the commits |
| The answering replica asks the others | One round trip everywhere, and a separate round per replica |
| The leader signs each commit, and everyone answers to everyone | One signature and three verifications per replica and commit |

In virtual time with an 80 ms round trip, a key takes 400 ms on the leader and 480 ms on a follower. Certification adds 80 ms and 40 ms. Signing at the append would save that, but would certify records that Raft can still drop.

## Outcomes

A batch has one checkpoint and one Merkle proof for all of its records. The log holds no descriptor, so a full outcome binds it through one header's signature. An abbreviated one needs none: the member splices the transcript that it endorsed into the entry, and its share there is valid in one context only.

Inclusion does not show completeness. A hash chain per operator would, but it changes the records and misses the old ones. A second stream would double the traffic. Instead a second replica audits each range against the indices that the operator lists. That also finds stalls, withheld recovery data and forks. The first version compared the cursor with a size from two intervals earlier, and its test showed that a stall outlasted 20 s.

## State is not a record

An inclusion proof cannot show that a registration is the latest, and the ledger keeps no index of a late header. Three replicas therefore confirm such statements over their own links. That does not work for addresses, which a node needs exactly when it cannot reach three replicas. A majority of the connected ones was rejected on paper, because the first replica to connect could redirect all the others. Addresses come as certified actions.

## Tenants

The old salt depends on the tenant, but only the referee can check that. From version 3 the vault hash includes the tenant. An older vault keeps its hash, which its sessions have signed. Backfilling a record per vault would have grown the log, and left version 2 clusters unprotected. Two replicas sign its owner on demand instead, which costs an uncached read one round trip. The same signatures tell a tenant that is not in the genesis its own name.

## Exports

One signature suffices only for a file that an earlier release could have written. Offline, nothing shows that a cluster with an old genesis has been upgraded, so the checker refuses such a file unless it gets `--allow-uncertified`. Accepting it with a warning left the exit status 0 for a forgery.

## Cost

In a profile with 60 operators, certification, outcome streams and key proofs took 6% of the replicas' processor time, and verifying outcomes 4% of the operators'. Three alternating 5 s runs on 8 overloaded cores gave 0.95, 0.85 and 0.68 times bc3c82c's rate, for all version 3 rules together. They are too noisy to decide anything.
