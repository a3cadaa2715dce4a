# Ambiguous and oversize input

Keys and erasures are permanent, yet `lost_after = 86400` was read as nanoseconds, a `Total` row got a key, and small files exhausted memory. Figures are single runs on a shared machine.

## TOML

The decoder stores an integer in any `int64` type without calling `UnmarshalText`. Its strict mode renders an excerpt for every unknown key: 20,000 keys took 12.9 s and allocated 11.7 GB.

Making `Duration` a struct would fix only the first fault. One pass over the syntax tree fixes both, and refuses that file in 0.02 s. We wrongly took that for the end of it: validation then described each of 340,000 empty list elements, in 47 MB of errors and 429 MB of memory. It now stops at the first (109 MB).

`lost_after` may be as low as 1 s, because repair drills need that. Rotation has a command for drills, so its minimum is 1 h, which also catches `3m` meant as months.

## JSON

`{},` is 3 bytes and decodes to a whole struct: a 10 MB genesis took 7.2 s and 1,832 MB. A smaller size limit would exclude large pools, and a bounded type for each list would be forgotten for the next list. Every valid element holds a key or a signature, so one scan limits the values per byte for all formats: 0.04 s and 29 MB.

## Vault files and IDs

Rows are parsed one at a time, with a limit for each. A limit on lines is not enough, because quoted line breaks let a row span the file. 100 MiB of commas is refused in 0.2 s with 230 MB. A dry run of a million vaults took 8.2 s with an anchor in each alternative of the patterns, and 4.0 s with one anchor a pattern.

| option for confusable IDs | verdict |
|---|---|
| Normalize them | No: existing vaults are hashed byte for byte |
| Allow only ASCII | No: `café` and `金库` are documented as valid |
| A ledger rule | No: Unicode tables change with the Go version, so replicas could diverge |
| Refuse at the API unless the vault has a key | Chosen |

The check covers invisible characters, lookalikes of ASCII and mixed scripts. It does not cover lookalikes within one script, such as `l` and `1`.

Requiring a header would settle every title, but break every plain list. A first line is a title if it has a trait that no other line has. A title shaped like the IDs below it is undetectable, which is what `--dry-run` is for.

## Ownership

Refusing to run as root would break containers, and dropping privileges would lose access to a backup in root's home. So root gives each file the owner of the file it replaces, or else of its directory, unless everyone can write there.

## Columns of a bulk file

Fourteen fixes had tried to infer from a column's name and cells which chain a row was for: 219 lines with 21 patterns. Each review found another file that got a wrong permanent key with exit status 0. The last four had the columns `public_key`, `private_key`, `addressFormat` and `address`.

| option | verdict |
|---|---|
| More patterns | No: the set of names, languages and chains is open |
| Ignore all other columns, with a warning | No: a migration file with its old keys still gets new ones |
| Refuse every undefined column unless `--ignore-columns` names it | Chosen: the user states what has no bearing on the keys |
| Also require a header | No: it breaks every plain list, and a title that is shaped like the IDs only adds an unused vault |

`public_key`, `state` and `address` are defined, because the output of `--csv` must read back. A row with a key never creates one, which also replaced the separate handling of ambiguous IDs in such rows. The checks of titles, spreadsheet values and moved cells remain: they judge the vault ID, and not what a column means.
