# The manual, and a trial from the release archive

## Problem

A test had limited the manual's word count while the product grew by 73%. The pages stayed accurate, but became summaries for someone who already knew the system. "Two stopped before a third returned: start either, even with an empty disk" was a whole procedure. No page showed a command's output, defined the terms, or took a tenant from nothing to a signature.

## Decisions

| question | chosen | rejected |
|---|---|---|
| The order of an operating page | The situation, the commands, their output, and the mechanism last | The mechanism first: `referee.md` began with the scheduler, and a person with a dead replica had to read past it |
| Sample output | Copied from a running cluster, with long keys shortened | Generated pages: every key differs in each run, so each run would rewrite the manual |
| Keeping examples true | Tests run the commands of the deployment and onboarding pages as written, and match a few lines of output | Comparing all output, for the same reason |
| The signing specification | Its own page | A section of `signing.md`, where a tenant met encodings before limits |
| The changelog's actions | One table for each party that must act | One table in the order of the commits, which nobody could forward |

## The trial

A model followed the pages with the programs of the release archive, before it read the code: 40 operators in four failure domains, replicas that generate their own keys, and two of three administrators. It onboarded a tenant, created 500 vaults from a file, signed, listed the signatures, replaced a spending key and a certificate, rescued a key, admitted and retired an operator, replaced a replica's key, lost one disk, stopped all replicas, and lost all five disks.

| found | fix |
|---|---|
| `referee restore` refused every replica of that deployment, with "is not that of a referee replica". It looked for the referee secret only in the key file, and a replica that generates its own key has it sealed in its configuration | One function reads a replica's keys. The deployment guide's test now loses every disk and recovers |
| With five empty disks, `referee recover --from-backup` said that a replica "is copying its state from a peer" | It says that no disk holds a ledger, and what to run |
| `share combine shares/*` failed on the empty file of an operator that was not a member. After a restore, the guide tells the tenant to ask all operators | It skips an empty file, with a warning |
| `init` said to copy the bundles before it said to sign the genesis, and `genesis complete` printed nothing | Each names only the next step |
| A tenant that was added after the genesis had no example of a profile | The onboarding page |

The first fault had passed the tests of restores, and several recoveries from the manual, because those used clusters whose key files `init` or `dev` had generated. The deployment guide's test used the other kind, and never restored. The wrong guess was that a procedure which was tried on a development cluster had been tried.

Of 57 variants of two vault files, as spreadsheets and editors write them, `key create --file` misread none. It refused 17, each with its cause.

## Not tried

The systemd units, and separate machines.
