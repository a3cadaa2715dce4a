# Withheld links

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

## What remains

An operator with an empty or old disk, or one that joins later, receives the same messages whether the replicas withhold
a link or the tenant never signed it. It must sign in the second case, so it signs in the first. Likewise a client cannot
tell a hidden admission from none. Only a source other than the replicas changes that, and operators have none.

The holders of a reshared key are such a source, so operators that join later are a known issue. These designs are not
built. Each would cover them, and none an old disk.

| source | cost |
|---|---|
| A new operator registers its first epoch only after 21 others have signed which links they hold | Joining needs 21 live operators. A link whose chain a last resort has lost can never be supplied, so it needs a log of links per branch |
| Descriptors bind a hash of all links, which dealers and signers compare with their own | The same log, a new descriptor for both checkers, and a disagreement stops repairs. New keys gain nothing |
| A reshare's descriptor binds a minimum sequence, which each dealer checks against its own link and each new holder stores with its share | A dealer knows only the pin, so every pinned reshare must open it, which tells holders the tenant of every repaired key. It also needs a new descriptor, and a rule for a link that a last resort has lost |
| Dealings carry the link | The same opening, and a holder that missed the session sees only the record |
