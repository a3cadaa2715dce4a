# Journal

Each file records one design decision: the problem, the options with their figures, and the wrong guesses. Figures belong to the commits that they name. "The design" or "the plan" of an entry is what was intended before its code was written. Every review in these entries is by a language model. The [manual](../README.md#documentation) describes today's product. A superseded entry says at its top which part no longer holds. [bugs/](bugs) has one file per bug, which says if it is still open.

## Protocol

| entry | topic | superseded in part by |
|---|---|---|
| [workers](workers.md) | One path for a session, on workers | |
| [unanimous-or-dispute](unanimous-or-dispute.md) | Two paths for a session | [one-deadline](one-deadline.md), [workers](workers.md) |
| [joint-check](joint-check.md) | One joint share instead of n dealings | [workers](workers.md) |
| [one-deadline](one-deadline.md) | Dispute timers and runners | [complaint-races](complaint-races.md), [cheaper-disputes](cheaper-disputes.md) |
| [cheaper-disputes](cheaper-disputes.md) | Disputes under load | [workers](workers.md) |
| [idle-latency](idle-latency.md) | The latency of a disputed key at a low load | [serial-timers](serial-timers.md) |
| [serial-timers](serial-timers.md) | Which timers faulty members can add up, and a new pool's latency | |
| [late-members](late-members.md) | A session's work beside late members, redraws and hedges | |
| [extended-waits](extended-waits.md) | Waiting for honest members on saturated processors | |
| [liars-work](liars-work.md) | The work that faulty members cause under load, and the search for the worst | |
| [two-verifiers](two-verifiers.md) | Two replicas verify each key | [workers](workers.md) |
| [refused-proposals](refused-proposals.md) | Evidence for a refused proposal | [workers](workers.md) |
| [endorsement-basis](endorsement-basis.md) | Replicas check every share of a unanimous key | [workers](workers.md) |
| [stored-headers](stored-headers.md) | Members store the headers that they see | [operator-storage](operator-storage.md) |
| [withheld-dealings](withheld-dealings.md) | Dealings that never reach their victim | [workers](workers.md) |
| [runner-approval](runner-approval.md) | Dealers justify only for an approved runner | |
| [complaint-windows](complaint-windows.md) | Who gets a complaint window | |
| [evidence-delivery](evidence-delivery.md) | Evidence under rate limits | |
| [complaint-races](complaint-races.md) | Races between a complaint and the closing | |
| [fair-share](fair-share.md) | A share of the processor for each peer | |
| [dispute-storage](dispute-storage.md) | What a disputed key stores | |
| [draw](draw.md) | The committee draw | [sticky-committees](sticky-committees.md) |
| [sticky-committees](sticky-committees.md) | Reshares that keep their members | |
| [certified-records](certified-records.md) | Three signatures on each record | [witness-writing](witness-writing.md) |

## Cryptography

| entry | topic | superseded in part by |
|---|---|---|
| [point-encoding](point-encoding.md) | Cofactors and decoding hints | |
| [justification-parameters](justification-parameters.md) | Parameters of the verifiable encryption | |
| [cross-curve-encryption](cross-curve-encryption.md) | secp256k1 shares encrypted on Ed25519 | |
| [threshold-signatures](threshold-signatures.md) | One core for RFC 9591 and BIP 445 | [schnorr-signing-cost](schnorr-signing-cost.md) |
| [disputed-key-arithmetic](disputed-key-arithmetic.md) | Arithmetic of a dispute | |
| [honest-key-cost](honest-key-cost.md) | CPU of a unanimous key; affine secp256k1 additions, removed again | [affine-batches](affine-batches.md) |
| [affine-batches](affine-batches.md) | Affine sums of public secp256k1 points, and a faster table scan | [public-field](public-field.md) |
| [public-field](public-field.md) | Our own field arithmetic for public secp256k1 points | [one-field](one-field.md) |
| [one-field](one-field.md) | That field in constant time, for secrets too; its bounds and tests | |
| [combination-test](combination-test.md) | Short secret weights for the members' combinations, signatures and Lagrange sums, with their soundness | [sparse-weights](sparse-weights.md) |
| [cpu-per-operation](cpu-per-operation.md) | The profile and the roofline of a key, a reshare and a signature, and what remains | |
| [flood-arithmetic](flood-arithmetic.md) | The cryptography of a flooded key by role, build settings, and what remains | |
| [field-scheduling](field-scheduling.md) | The secp256k1 field against the compiler's scheduler; sums, doublings and the table scan | |
| [edwards-field](edwards-field.md) | Ed25519 points on circl's field, and our own VRF equations | |
| [sparse-weights](sparse-weights.md) | Random weights with few digits, and why they are distinct | |
| [plain-scalars](plain-scalars.md) | Scalars without Montgomery form; their bounds and tests | |
| [summed-proofs](summed-proofs.md) | One proof for the sum of the justifications, prototyped and rejected | |
| [signed-pads](signed-pads.md) | One-time pads in place of verifiable encryption, their supply, and the worst cost | |
| [vector-arithmetic](vector-arithmetic.md) | Vector arithmetic, built and removed | |

## Signing and vaults

| entry | topic | superseded in part by |
|---|---|---|
| [signing-service](signing-service.md) | ROAST on the holders | |
| [spending-credentials](spending-credentials.md) | Who may spend | [credential-chains](credential-chains.md) |
| [audit-log](audit-log.md) | Listing authorizations, and retries without a second record | |
| [credential-chains](credential-chains.md) | Pins, and the recovery key | |
| [approvals](approvals.md) | Approvers that holders count | [approval-epochs](approval-epochs.md) |
| [approval-epochs](approval-epochs.md) | Voiding the approvals of a removed approver, without a clock | |
| [withheld-links](withheld-links.md) | Policy epochs, operators' attestations of a link, and its transfer to later operators | [link-order](link-order.md) |
| [link-order](link-order.md) | The order of two links whose signers did not know of each other | [link-bindings](link-bindings.md) |
| [link-bindings](link-bindings.md) | Links that name their predecessor, so that the ledger orders them without a clock | |
| [events](events.md) | A tenant's verified stream of events | |
| [external-keys](external-keys.md) | Commands for keys in an HSM, and wrapped key files | |
| [derived-addresses](derived-addresses.md) | BIP 32 chain codes, hidden tweaks, and what a PSBT may call change | |
| [threshold-ecdsa](threshold-ecdsa.md) | DKLs23 with evidence: its cost, timeouts and setups | |
| [ecdsa-cost](ecdsa-cost.md) | Cheaper hashes and arithmetic, and base OTs that were withdrawn | |
| [ecdsa-setups](ecdsa-setups.md) | Exchanges on demand, reverse setups, and restarts after resets | |
| [ecdsa-latency](ecdsa-latency.md) | Threads for ECDSA, earlier suspects, a bound on the timeout, and what limits the latency | |
| [ecdsa-vaults](ecdsa-vaults.md) | ECDSA as a kind of key, its admission, and go-ethereum | |
| [schnorr-signing-cost](schnorr-signing-cost.md) | Spare holders, and batches of partial signatures | |
| [proxy](proxy.md) | The SDK as JSON on a Unix socket | |
| [closing-vaults](closing-vaults.md) | Closing a vault | |
| [delays-and-outages](delays-and-outages.md) | Delays count only the time in which an owner can object | |

## Referee and operators

| entry | topic | superseded in part by |
|---|---|---|
| [state-machines](state-machines.md) | The referee's structure | |
| [version-selection](version-selection.md) | Replicas that lack a selected version | [ledger-split](ledger-split.md), [upgrade-to-version-6](upgrade-to-version-6.md) |
| [upgrade-to-version-6](upgrade-to-version-6.md) | The upgrade to one running version | [protocol-version-7](protocol-version-7.md) |
| [protocol-version-7](protocol-version-7.md) | Why version 7 exists, and the first upgrade of a witnessed ledger | |
| [one-running-version](one-running-version.md) | Deleting the support for programs of earlier releases | |
| [host-resources](host-resources.md) | Limits that follow the host | |
| [witness-model](witness-model.md) | A model of the witness protocol | |
| [witness-cost](witness-cost.md) | What witnessing costs in rate and latency | |
| [witness-store](witness-store.md) | What an operator stores as a witness | |
| [witness-writing](witness-writing.md) | Writing segments, and what waits for them | |
| [witness-set-minimum](witness-set-minimum.md) | A minimum size for the witness set | |
| [emptied-witness-stores](emptied-witness-stores.md) | What an empty, new or silent party confirms | |
| [read-leases](read-leases.md) | Keeping lost machines from serving stale reads | |
| [restore-from-witnesses](restore-from-witnesses.md) | Restoring the ledger from the witnesses | |
| [repeated-segments](repeated-segments.md) | Segments that a compromised replica sends again | |
| [last-resort-review](last-resort-review.md) | What the last resort checks, and what it revives | |
| [ledger-split](ledger-split.md) | The ledger's packages, and its table of rules | |
| [structure](structure.md) | Names with one meaning, overlapping mechanisms, and large types | |
| [recovery-records](recovery-records.md) | The witness set, the two kinds of recovery, and suspended tenants | |
| [rejoin](rejoin.md) | Old and empty disks | |
| [rejoin-without-all-replicas](rejoin-without-all-replicas.md) | An undone attempt to serve after a power failure while one or two replicas stay down | |
| [log-retention](log-retention.md) | Keeping the Raft log for a replica that copies the ledger | |
| [one-process-per-replica](one-process-per-replica.md) | A replaced machine that returns | |
| [machine-generations](machine-generations.md) | A replaced machine that starts a new process | [one-running-version](one-running-version.md) |
| [handover-cascade](handover-cascade.md) | Saturated leaders that handed over in turn, and load reports that never counted | |
| [leader-health](leader-health.md) | Replacing an impaired leader | |
| [returning-replicas](returning-replicas.md) | No work for a replica that has not caught up | |
| [leader-placement](leader-placement.md) | Moving the leader to the best site, and away from slow links to the pool | |
| [scheduler](scheduler.md) | One limiter, one worker pool and the load signal | [waiting-sessions](waiting-sessions.md) |
| [admission-controller](admission-controller.md) | A limit that follows completed work, also with slow disks, timers and stalled tenants | [admission-goal](admission-goal.md) |
| [admission-goal](admission-goal.md) | A limit that also finds one slow machine, and ignores pauses | |
| [admission-goodput](admission-goodput.md) | Longer goals for liars' timers and busy replicas, and three controllers that lost | |
| [cost-of-the-later-fixes](cost-of-the-later-fixes.md) | Rates and latencies with the bounds, receipts and stored audits | |
| [scenarios-after-speed](scenarios-after-speed.md) | A limit that follows slow commits, and outlasts the onset of slow members | |
| [waiting-sessions](waiting-sessions.md) | Speculation, and sessions that wait for a slow member | [admission-controller](admission-controller.md) |
| [separate-machines](separate-machines.md) | The scheduler and cheaper disputes with 2-core replicas | |
| [admission](admission.md) | Admission control | [one-deadline](one-deadline.md), [scheduler](scheduler.md) |
| [ledger-indices](ledger-indices.md) | Finding keys by operator | [sticky-committees](sticky-committees.md), [current-keys](current-keys.md) |
| [current-keys](current-keys.md) | Repair, retirements and addresses without a scan of the history | |
| [repair-policy](repair-policy.md) | When keys are reshared | [sticky-committees](sticky-committees.md) |
| [authority-changes](authority-changes.md) | Replacing keys and administrators | |
| [archive](archive.md) | The continuous backup | |
| [object-storage](object-storage.md) | Encrypted archives in a bucket | |
| [pruning](pruning.md) | Deleting superseded generations from replicas | |
| [backup-restore](backup-restore.md) | Referee backups | [archive](archive.md), [disaster-recovery](disaster-recovery.md), [restore-from-witnesses](restore-from-witnesses.md) |
| [addresses-after-a-recovery](addresses-after-a-recovery.md) | Which address a node dials after a recovery | |
| [disaster-recovery](disaster-recovery.md) | Erasure and restores | [pending-shares](pending-shares.md), [restore-from-witnesses](restore-from-witnesses.md) |
| [lossy-recovery](lossy-recovery.md) | What a restore must not undo | [confirmation-quorum](confirmation-quorum.md), [restore-from-witnesses](restore-from-witnesses.md), [recovery-records](recovery-records.md) |
| [confirmation-quorum](confirmation-quorum.md) | How many operators confirm a revocation, and how many a recovery waits for | [witness-writing](witness-writing.md), [restore-from-witnesses](restore-from-witnesses.md) |
| [recovery-branches](recovery-branches.md) | How a recovery names its branch | [recovery-records](recovery-records.md) |
| [cursors](cursors.md) | Resuming a listing across a recovery | [recovery-records](recovery-records.md) |
| [two-replica-reads](two-replica-reads.md) | Verdicts, listings, generations and a missing vault need two replicas | |
| [pending-shares](pending-shares.md) | Shares that exist before the client has the key | [witness-store](witness-store.md), [stored-shares](stored-shares.md) |
| [stored-shares](stored-shares.md) | A key is acknowledged once its shares are stored | |
| [restore-review](restore-review.md) | Recoveries from the manual alone, and what they found | [confirmation-quorum](confirmation-quorum.md), [restore-from-witnesses](restore-from-witnesses.md) |
| [rollback-meaning](rollback-meaning.md) | Replayed requests, unconfirmed revocations and exit statuses after a restore | [witness-writing](witness-writing.md), [recovery-records](recovery-records.md) |
| [restore-speed](restore-speed.md) | Which checks a restore repeats | |
| [rebuild-from-entries](rebuild-from-entries.md) | Trusting no table of one replica | [unapplied-log](unapplied-log.md), [restore-from-witnesses](restore-from-witnesses.md) |
| [unapplied-log](unapplied-log.md) | A recovery uses a surviving Raft log | [restore-from-witnesses](restore-from-witnesses.md) |
| [operator-shares](operator-shares.md) | Share storage | [disaster-recovery](disaster-recovery.md) |
| [operator-epochs](operator-epochs.md) | Epoch secrets | [disaster-recovery](disaster-recovery.md) |
| [final-erasure](final-erasure.md) | The proof that a key file may be destroyed | |
| [unrecorded-shares](unrecorded-shares.md) | When an operator may delete a share that the ledger lacks | |
| [disk-faults](disk-faults.md) | Disk faults under Pebble | |
| [transport](transport.md) | Links between nodes | |
| [thin-links](thin-links.md) | Every resend, hedge and timeout between nodes, on thin links | |
| [tunnels](tunnels.md) | A blocked path to the leader | |

## Clients

| entry | topic | superseded in part by |
|---|---|---|
| [client-api](client-api.md) | Connections per replica | [hedging](hedging.md) |
| [checkpoint-file](checkpoint-file.md) | One checkpoint file for several processes | [client-state](client-state.md) |
| [chain-history](chain-history.md) | Keeping replaced credential chains | [client-state](client-state.md) |
| [client-state](client-state.md) | One state file for a client | |
| [hedging](hedging.md) | Leaving a failed replica | |
| [stream-resumption](stream-resumption.md) | Transfers on slow links | |
| [api-fairness](api-fairness.md) | Isolating callers | |
| [work-bounds](work-bounds.md) | What makes other nodes work, and its bounds over all tenants | |
| [bulk-creation](bulk-creation.md) | Creating 100,000 keys | |
| [ambiguous-input](ambiguous-input.md) | Ambiguous and oversize input | |
| [truthful-commands](truthful-commands.md) | Exit statuses, secrets in errors, curves in files | |
| [console](console.md) | Console and alerts | |
| [outside-checker](outside-checker.md) | The offline checker | [offline-replay](offline-replay.md) |
| [offline-replay](offline-replay.md) | Replay on all cores | |

## Speed

| entry | topic | superseded in part by |
|---|---|---|
| [baseline](baseline.md) | The commit before speed work | |
| [roofline](roofline.md) | Bounds of a unanimous key | |
| [where-the-time-goes](where-the-time-goes.md) | Phases, critical paths and limits of the main job on separate machines | |
| [fleet-limit](fleet-limit.md) | What limits a fleet with two-core replicas | |
| [earlier-figures](earlier-figures.md) | Published measurements that later designs have outdated | |
| [speed-steps](speed-steps.md) | Gains on the whole cluster | |
| [process-overhead](process-overhead.md) | The last 15% of CPU per key | |
| [operator-memory](operator-memory.md) | An idle operator's resident memory | |
| [memory-bounds](memory-bounds.md) | Limits in bytes for callers and peers | |
| [replica-memory](replica-memory.md) | A replica's memory and file descriptors | |
| [dispute-cost](dispute-cost.md) | Cost of a dispute | [one-deadline](one-deadline.md), [two-verifiers](two-verifiers.md), [disputed-key-arithmetic](disputed-key-arithmetic.md) |
| [disputed-key-counts](disputed-key-counts.md) | Operations per disputed key | |
| [reshare-cost](reshare-cost.md) | Cost of a reshare | [two-verifiers](two-verifiers.md) |
| [referee-load](referee-load.md) | Spreading the leader's load | [two-verifiers](two-verifiers.md), [certified-records](certified-records.md) |
| [replica-cost](replica-cost.md) | Batched verification; the sum of proofs, measured and not adopted | [summed-proofs](summed-proofs.md), [dispute-verification](dispute-verification.md) |
| [dispute-verification](dispute-verification.md) | What a disputed key costs the replicas, and the options that remain | |
| [reads](reads.md) | Linearizable reads | |
| [operator-storage](operator-storage.md) | The header log, and commits that never wait for the disk | |
| [light-operators](light-operators.md) | The profile and the roofline of an operator | |
| [operator-overhead](operator-overhead.md) | The runtime's monitor thread, huge pages, and the adversary's own cost | |
| [light-leader](light-leader.md) | The profile and the roofline of a replica whose workers run the sessions | |
| [replica-profile](replica-profile.md) | A two-core replica on a fleet: packets, and batching the API's writes | |
| [replica-traffic](replica-traffic.md) | Batching by the rate of sessions, and what workers send in their replica's place | |
| [record-copies](record-copies.md) | How often a replica sends, writes, decodes and verifies a key record | |
| [large-pools](large-pools.md) | 3,000 operators | [idle-pool](idle-pool.md) |
| [idle-pool](idle-pool.md) | Silent links, and periodic work that does not grow with the pool | |
| [deal-probes](deal-probes.md) | Operators that send heartbeats but cannot deal | |
| [wide-area](wide-area.md) | Three sites | [workers](workers.md) |

## Tests and reviews by models

| entry | topic | superseded in part by |
|---|---|---|
| [manual](manual.md) | The manual, and a trial from the release archive | |
| [scenario-runs](scenario-runs.md) | Every scenario on the final design, and the tests on two cores | |
| [guide-check](guide-check.md) | The operating guides followed literally, under systemd | |
| [testbed](testbed.md) | The testbed | |
| [simulated-recovery](simulated-recovery.md) | Actions, disasters and forks in the simulation | [simulation-of-witnesses](simulation-of-witnesses.md) |
| [simulated-cheats](simulated-cheats.md) | Each provable cheat beside late dealings, pruning and the last resort | |
| [simulation](simulation.md) | Whole-cluster simulation | |
| [simulation-of-witnesses](simulation-of-witnesses.md) | Outputs, restores and mutants in the simulation | |
| [slow-disk-fault](slow-disk-fault.md) | Injecting slow syncs | |
| [worst-delay](worst-delay.md) | The slowest collusion | |
| [lying-replica](lying-replica.md) | A replica as adversary | |
| [faster-ci](faster-ci.md) | Cluster slots, parallel stages, and checks that could not fail | |
| [guard-mutation](guard-mutation.md) | Mutation testing | |
| [replaced-tests](replaced-tests.md) | Replaced tests compared with their originals | |
| [ported-checks](ported-checks.md) | The black-box scripts after witnessing | |
| [unreproduced-leads](unreproduced-leads.md) | Suspected faults that did not reproduce | |
| [promise-check](promise-check.md) | Independent check of the promises | |
| [protocol-review](protocol-review.md) | Review of the protocol | [two-verifiers](two-verifiers.md) |
| [one-replica-review](one-replica-review.md) | Review against one compromised replica | |
| [version-4-review](version-4-review.md) | Review of pins, deal probes and the cheaper disputes | |
| [pads-and-workers-review](pads-and-workers-review.md) | Review of signed pads, workers, the operators' storage and read leases | |
| [runner-test-review](runner-test-review.md) | Review of the tests that the single runner replaced, the batched base products and the per-key tables | |
| [speed-review](speed-review.md) | Review of the public field, the skipped verifications and the paused permits | |
| [pruning-review](pruning-review.md) | Review of pruning, encrypted archives in object storage, and retirement from reference counts | |
| [duties-review](duties-review.md) | Review of the secret weights, the overlapped timers and the workers' duties | |
| [custody-review](custody-review.md) | Review of withdrawals, approvals and ECDSA's state rules | |
| [ecdsa-review](ecdsa-review.md) | Review of ECDSA's base OTs, exchanges and coordinator, and of the secp256k1 field | |
| [arithmetic-review](arithmetic-review.md) | Review of the plain scalars, the sparse weights, the Ed25519 points and the VRF | |
| [independent-followers](independent-followers.md) | Followers that do not depend on the leader | |
