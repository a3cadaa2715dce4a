# Withheld links

> **Superseded in part** by [link-order](link-order.md): a policy epoch no longer outranks a later replacement.

**Problem.** Clients and operators learn a tenant's links only from the replicas. Two expected-failure tests showed what
three lying replicas gain from that.

- A replacement of the spending key copied the reported policy into a link whose sequence was the current time. That
  link outranked the hidden one, so the tenant's own recovery key removed its approvers. A last resort had the same
  effect, and so had an honest referee while a replacement waited for the offline machine and another host named
  approvers.
- `spending-key enroll` succeeded once two replicas showed the link, whether or not any holder had it.

## Copying a policy

| option | result |
|---|---|
| Copy only what the host remembers (built first) | A new host remembers nothing, and any host can be stale. It remains, because it refuses before the recovery key signs |
| Require `--approver` or `--no-approvers` in every replacement | Correct, but it breaks the released runbook for a leak and every caller of `ReplaceSpendingKey`, mostly for tenants without approvers |
| Copy once the operators attest that the reported link is the highest | Eleven offline operators block the response to a leak, and a concurrent enrollment still loses |
| Holders keep the key and the policy apart | The live spending key then has a link without a policy, for every holder that lacks the other one |
| A copy has the reported sequence plus 1 | It never outranks a later policy. But two replacements of one link tie, which [credential-chains](credential-chains.md) rejected |
| The sequence is a policy epoch, and the time within it (chosen) | A copy never outranks a stated policy, and the later of two copies wins. No encoding, ledger rule or holder changes, and a tenant that never states a policy keeps its sequences |

The stale copy is still signed, and the command fails. The first version took that for one more earlier link. But its key
is the new one, and repeating the command made that key the live one, which nobody destroys. The replicas then held a
link that let it sign without the approvers. The ledger never has that link, so the host now stores its latest 16 signed
links before it submits them, and refuses their keys under a stricter policy.

The API refuses a changed policy without a new epoch. A caller that follows the released API sends no policy, and had
removed the approvers without knowing.

## Knowing that holders have a link

A holder cannot refuse on account of a link that it has not received, so the tenant must learn who has received it.

| option | result |
|---|---|
| Bind the link's sequence into new pins | No existing key gains, and a stale host accepts a pin with the earlier sequence |
| Attestations by 21 members of each of the tenant's committees | Work per vault. Replicas can omit vaults and generations, or reshare to the operators that were not asked |
| Attestations by all but 10 operators of the pool (chosen) | One signature per operator, whatever the number of vaults. 10 that lack the link and 10 liars are 20, in any committee |
| Cache the attestations, with a time instead of a nonce | A repeated command would miss a recently lost disk. A round signs the Merkle root of all waiting nonces instead, so 50 concurrent requests cost two rounds |
| The query carries the link | One replica could store invented chains on every operator. The link arrives as before, and the query is repeated every 200 ms |

The first draft took the list of operators from the response, where five replicas could have left out everyone that
lacked the link. The client now starts from the genesis, and drops an operator only for the administrators' signed
retirement or for evidence against it.

The first version skipped the check when the command was repeated with the public recovery key, as the runbook for a leak
does, so the repetition succeeded falsely. On 60 operator processes of a loaded machine, a replacement took 0.05 s, and
its confirmation 0.08 s with ten of 61 stopped. With eleven it failed after 10.3 s. Each is one run.

That gives exit status 3 while more than 10 operators are offline, and one failure domain has 30. No lower number is safe,
because the replicas choose the committees. The replacement is in effect at the referee meanwhile.

## Tenants without approvers

The same rule for every link broke programs that follow c5569bf2, in the response to a leak. Clients are also upgraded
before the replicas, whose status 404 was retried for 25 s and then gave exit status 3.

| option for a link without approvers | result |
|---|---|
| All but 10 operators (built first) | Fails during an ordinary outage, and throughout an upgrade |
| No attestations, as in c5569bf2 | A replacement that a hidden link with approvers outranks succeeds falsely |
| 21 attestations, and a warning beyond 10 missing ones (chosen) | At most 10 operators lack an attested hidden link, and 10 lie, so that replacement still fails |

A cluster whose genesis precedes version 6 also accepts that no replica returns attestations, which is the guarantee of
c5569bf2. Accepting only status 404 was not enough: that release refuses a revoked certificate first. With 12 of 60
operator processes stopped, a replacement took 2.0 s, and against replicas of c5569bf2 0.08 s. Each is one run.

## Operators that join later

A new operator receives the same messages whether the replicas withhold a link or the tenant never signed it. So three
replicas reshared a key to such operators, which signed for the replaced key. The other operators are a second source.

| source | result |
|---|---|
| Descriptors bind a position in a hash chain of all links, which dealers and signers compare with their own | A log of links per branch, a new descriptor for both checkers, and a disagreement stops repairs |
| A reshare's descriptor binds a minimum sequence, or dealings carry the link | A dealer knows only the pin, so every pinned reshare must open it, which tells holders the tenant of every repaired key |
| The admission binds the links | Administrators also learn them from the replicas, and sign some time before the operator joins |
| Dealers require a certificate of each recipient's links | Every credential grows, and operators of earlier releases have none. An honest recipient can check the same itself |
| A new operator creates its first epoch secret only after 21 others have signed their links (chosen) | No descriptor, checker or vector changes, and no work per key. A join needs 21 live operators |

The statements are snapshots, so frequent enrollments cannot starve a join, and reshares never wait. They need no nonce:
an author signs only after the admission, and a link from after that is attested with the recipient counted.

| rule for the 21 statements | result |
|---|---|
| Equal hashes of all links | Enrollments during the join keep them apart |
| Take the highest link of each chain | A stored link lacks its root, so the recipient cannot verify it, and one liar blocks a tenant |
| Wait until the ledger has supplied every link | A chain that a last resort has lost stops all joins |
| Store a link that 11 authors report, as if verified | One replica and 11 operators of any committees install their own spending key on the recipient. Found before it was built |
| Store it apart, and verify it with the root of the first request (chosen) | One more read of the share store per check of a chain |

A pool with fewer than 21 live operators could otherwise never grow again, so `skip_link_transfer` exists. The decision
cannot be automatic, since replicas can make any pool look like that. It also ends a wait that more pages usually end: a
last resort has lost a chain whose link at most 10 operators hold, and fewer than 21 others answer.

## Hidden admissions

The transfer left the same theft by another order of events: operators join, and the replicas omit them from the
response with the attestations. That had been listed as a limit, because a client cannot tell a hidden admission from
none. But the authors of a transfer know its recipient.

| option | result |
|---|---|
| Each attestation lists the recipients of its author | A new API field, and a list per operator |
| An author remembers the admissions in the queries that it answered | One replica presents a signed admission that the ledger lacks, and no operator attests again |
| Operators copy admissions, sign pages only for those, and attest a digest of the pool that includes them (chosen) | The response is unchanged. Version 6 retains admissions again, as versions 4 and 5 did |

The digest may include more operators than an attester knows, because admissions before version 4 were not retained. Only
a repeated query lists them. An entry ends only with a removal that the client would accept. That showed that neither
had read the retirements of a last resort: such an operator of the genesis had counted as unattested.

## Review of the transfer

A model that wrote none of it found no signature for a replaced key within the stated limits, and four defects of
availability. Each had a failing test first.

| defect | cause | now |
|---|---|---|
| An operator that was admitted under c5569bf2, and first started after the upgrade, never joined. Also seen on 32 operator processes | The others continued from that release's progress, which was past the admission | An operator without a row of admissions copies from index 0 again |
| c5569bf2 could not decode an operator's removals after a rollback | The admissions were a suffix of that row | They have their own row |
| After a last resort, one replica could stop all attestations for good | It sent an admission of the abandoned branch, which stays certified and which no record ends | Each page starts with the latest recovery, and operators require it |
| One replica can do the same with an admission from before version 4 | Honest replicas send neither it nor a retirement of that time, and may have sent a later one already | Operators [ignore such an admission](bugs/repeated-admission-of-version-3.md) |

With 5,000 chains, 31 operators of which 10 were silent or invented chains, and one silent replica, a join took 11.5 s of
virtual time. Those are two runs of a test that was not kept.

Another model read the fixes (1d5b4c77), and found no fault. A page's next index still comes from its last entry, so the leading recovery skips no record. A recovery from before version 6 satisfies the requirement, because it is converted. A retirement that precedes its admission in a page is repeated at its own index.

## What remains

An operator with an empty or old disk has an epoch secret, and so makes no transfer. Requiring one would stop every
signature for good once too many disks were lost together, and an old disk cannot know that it is old. Operators also
forget the admissions at a last resort, whose ledger may lack some, and copy them from the replicas again.
