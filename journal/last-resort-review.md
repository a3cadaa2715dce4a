# A review of the last resort

A model that had not written `recover --accept-loss` checked that it fails closed. It changed three things, and left one limit.

## The latest recorded backup

The witnessed recovery had dropped the check of c5569bf2. From a backup before a rotation, the last resort then succeeded without a warning, although no key could sign and a closed vault reopened without shares.

| option | result |
|---|---|
| Check in `restore --fence` | The last resort also runs without it: from a plain restore, or from a surviving disk |
| Operators report their oldest secret | Needs no stored state, and is exact for the operators that respond. But retired operators that have destroyed their key files never do |
| One certified backup record suffices | One liar can replay that of an abandoned branch, and so force the override forever |
| Use the witnesses' head reports | A ledger from before version 6 has no witness set |
| Count unsigned reports | Chosen |

Operators already copied backup records, and discarded them. Each now stores the largest counted prefix beside its progress, takes the first value from the row of the previous release, and sends it on each connection and change. The value restarts with the copy when the operator follows a last resort, so an abandoned backup needs the override once.

The command refuses if more than f active operators report a prefix that the source lacks, or unless a majority confirm it. It waits until the silent ones cannot change the result, for at most 10 s, because [outdated operators can respond first](bugs/stale-responders-bypass-backup-check.md). The override is in the signed action, [as before](bugs/recovery-overrides-are-unsigned.md), as a third value of the byte that marked the loss.

Only the source replica counts the reports. A compromised source could already supply any ledger that it likes. The check misses a backup that at most f responding operators know, such as after most have lost their data directories too. `TestLastResortRefusesALedgerWhoseSecretsAreErased` and `TestLiarsCannotBlockTheLastResortWithABackup` cover both directions.

## A restore that missed a last resort

A last resort can retire the whole witness set while that is cut off. If those operators return, they deny every segment after an earlier backup. The reader relied on some other operator to show the recovery, but waited only for members. With 67 operators, of which the four new witnesses responded 1 s late, it wrote a marker for the abandoned branch. Completing that recovery would have lost acknowledged entries and suspended nobody.

The reader now waits up to 10 s for every operator that is not removed before it accepts the end of the ledger. That runs concurrently with the wait for members, and starts again at each admission that it reads. If no informed operator responds, nothing that the reader receives differs from a ledger that ends there. `TestRestoreRefusesABackupFromBeforeALastResortThatReplacedEveryWitness` fails without the wait.

## Redraws during the suspension

A suspended tenant could still request new committees. So a revived certificate, which suffices for a tenant without a spending key, could redraw a key until its own operators held it, before anyone had acted. The ledger now rejects that (`TestRevivedCertificateCannotRedrawAKeyWhileItsTenantIsSuspended`). Repairs and rotations continue.

## The pin of a lost reshare

`operator reset` forgets it. That affects only a key that is unpinned in the restored ledger, and two parties gain: three replicas, and an earlier spending key if the enrollment is lost too and administrators resume the tenant before it has enrolled again. A quorum of administrators could take the key anyway, and 21 holders need no export authorization.

| option | result |
|---|---|
| Keep the pin | Holders refuse every repair for at least the enrollment delay, just when `--retire` may have left 21 of them. With other keys, or a pin from a forked branch, that is permanent |
| Keep it for signatures, and let any reshare replace it | Three replicas reshare under their own pin first, so it stops only the earlier spending key, which the suspension already does |
| Forget it | Chosen, and stated as a limit |

`TestKeyWhosePinIsLostIsPinnedAgainBeforeItsTenantResumes` shows that a rotation pins the key again during the suspension.

## Checked without a change

- Holders that have seen a lost retirement halt until their reset, so the retired operator gets no share before the administrators' step (`TestOperatorsThatKnowOfALostRetirementHaltUntilTheirReset`).
- A vault gets no second key while its tenant is suspended: the ledger rejects a new opening, and the key of a session that the backup left open. For a tenant without a recovery key, the administrators end that protection, so the manual tells them to wait for its request.
- A revived certificate can enroll a recovery key for a tenant that has none, after the usual delay. Blocking enrollments would also block the real tenant, which must enroll before it is resumed.
- `refereetest/fork_test.go` certifies two branches by returning all replicas and witnesses to earlier disks. The restore refuses while both have undenied segments, `status` names the stopped operators, and `--source` continues either branch.

`TestFalseBackupBeyondTheCoverageLeavesOnlyTheExport` took the last resort from a backup before the recorded one. It now requires the refusal first, and then passes the override. `TestLastResortFromBeforeARotationKeepsKeysUsable` redrew a key during the suspension. It now requires that refusal, and redraws after the resumption.
