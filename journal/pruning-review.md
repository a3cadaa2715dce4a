# Review of pruning, archives and retirements

A model that wrote none of it read the code, and ran the CLI against real processes and SeaweedFS on loopback. It lost no key from a running cluster or from a whole archive.

## Fixed

| fault | fix | test |
|---|---|---|
| An archive that had lost a file in its middle was recorded, so operators erased secrets that only it could replace. At 16 objects per check, a daily `backup` of a large bucket would never have found the gap | Each check compares a digest of the names and sizes of all files, and reads the archive again if that differs | `TestCheckReadsNewPagesAndABoundedPartOfTheOthers` |
| A valid archive became wholly unrestorable without the witnesses if an extension ended between a stub and its list. The same held for the intact part of a damaged one | `restore` repeats the replay up to the longest prefix that has the lists of its stubs | `TestArchiveThatEndsBeforeAPruneListRestoresItsEarlierEntries` |
| A member resent a late header of a pruned session every second, for good. Replicas would have confirmed its settlement, but none announced it | The judge announces it | `TestLateHeaderOfAPrunedGenerationIsSettled` |

The listing grows with the archive: 6,000 requests per busy year of a bucket. That is not measured at such a size. A cyclic listing would bound it, but would again let records precede the discovery of a gap. Merging old objects would remove the cost, and needs deletions, which Object Lock forbids.

## Open

The manual said that no offense in a listed generation can be recorded. That was wrong: evidence carries its descriptor, and convicts (`TestEvidenceFromAPrunedGenerationConvicts`). So a victim that holds an invalid share or two conflicting headers still has its dealer ejected.

What was lost is the comparison with the session's record. A member that saw one header, and was cut off until the generation was pruned, never learned of the other. The third option below has since [fixed that](bugs/pruning-hides-an-offense.md).

| option | cost |
|---|---|
| Keep the signed headers | About 4 KB of each reshare's 9 KB, and justifications are still lost |
| Never prune a disputed generation | It keeps the largest records, and one offline member causes a dispute |
| Delay the list until the session's absent members have returned or left | One absent operator delays a tenth of all pruning, and lists are planned in ledger order |

An archive that starts after pruning has stubs whose lists come months later. If it is damaged, only the entries before its first stubs restore, although later keys are intact in it. A replica would have to run with keys that lack their current generation.

## What held

| attempt | result |
|---|---|
| After a prune with a verdict in a pruned generation: events, `key reconcile`, `key check`, `key export`, closings and a joint retirement | Correct |
| The loss of all five disks, restored with the witnesses from an archive before any reshare, from one that was extended after the prune, and from a backup file; then the last resort | Every key signs |
| `verify-backup --genesis`, as in the released manual | Works with an administrator's `$KEYFORGE_PROFILE`. Otherwise it names the missing flag |
| An archive after `replace-vrf-key` | Continues and verifies. By the code, a replica's new key file copies the secret, which is never replaced |
| A bucket with wrong credentials, lost responses, a killed upload, and two writers | The first is refused at once. The archive resumes and verifies, and the second writer exits |
| 200 random histories that start at protocol versions 2 to 6, with disputes, aborts, late headers, closings, joint retirements, and a restart after each step | The reference counts equal the current generations, no retired operator holds a key, and archives of any lag restore the same rows. `TestRandomPrunedHistoriesKeepTheirReferencesAndRestore` keeps 10 seeds |
| A retired holder that missed its pruned removal | Deletes its share |

Reopenings after a prune were not run. Archives of the released program and the stored ledgers of `vectors/` ran only in their existing tests.

## Replaced tests

| tests | result |
|---|---|
| Joint retirements, the ranking of repairs, the exit statuses | As strict. The ranking now compares the whole order |
| The limit of four repairs | Stricter on rates and latency. The old test also required that the limit ends a minute after the last client, which `TestPacingEndsAMinuteAfterTheLastClient` now does |
| The export during an outage, and with recovery data | Stricter: they verify the file, and compare its bytes |
| Two empty disks | It succeeds only with spare disk space, which the test now provides. The old setting is still an expected failure, and is listed |
