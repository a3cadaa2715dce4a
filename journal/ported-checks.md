# The black-box scripts after witnessing

Models wrote 57 scripts that use only the programs, as separate processes. Eleven showed the open bugs of c5569bf2, and 46 guard fixed ones. A correct change can break such a script's setup, or let it pass without reaching its fault. So a model that had written none of the changes ran them all, and read each one's output.

All 57 pass unchanged with protocol version 6 and witnessing. None uses the removed recovery commands or an earlier protocol version, so none is obsolete.

## Ports

Three passed for a weaker reason than their names claim. Each has a stricter copy, which passes too.

| script | why the original proves too little | the port |
|---|---|---|
| `clients/bulk-row-with-shifted-columns` | Its header has columns that bulk files now refuse, so the shifted row is never read | Passes `--ignore-columns`, asserts that the header is accepted, and requires the refusal of line 3 for its width |
| `clients/status-ready-without-a-committee` | Stopping half of the operators now also stops the witnesses' quorum, which alone fails `status` | Also requires the problem that no draw has 21 online members |
| `signing/grant-needs-referee-after-certificate-rotation` | It printed, but did not check, that no holder could use the grant. It stops the replicas before the holders' next batch of outcomes, which follows a key by up to 500 ms. c5569bf2 behaves alike, and a restore returns such a key | Waits until each holder has stored its share, and requires all 31 exports |

## Changed mechanisms

| script | what it reaches now | what covers its promise |
|---|---|---|
| `clients/bulk-file-accepts-listing-and-eth` | The refusal of every undefined column, in place of the inference of chains | The script itself, and `internal/tools/vaultfile/columns_test.go` |
| `history/replacement-retry-reports-refusal`, `signing/replacement-repeat-refused-when-revoked` | Their first attempt fails for lack of witnesses, in place of operators' confirmations | The scripts themselves: the replacement is committed, and its repetition succeeds |

## Further tests of the fixes

The same model tried each fix with other inputs of its kind. It found [destinations that became local directories](bugs/output-resembles-another-destination.md), [lost and outdated credential chains](bugs/ephemeral-home-loses-chain.md), and [three incomplete reports](bugs/audit-omits-canceled-closing.md). These showed no fault:

- eight exports and backup files with slow readers, during 53 reshares and a following archive;
- a restart of every replica during a stalled export;
- a full disk under an archive, its replay, a new key file, a client's state and `restore --fence`, and a full standard output;
- 100 commands on one state file, killed at random times;
- 177 rewritten forms of four bulk files;
- keys, backups, proposals and an archive on exFAT, mounted with FUSE;
- a rotation and an authority change with key files that are mount points, or in read-only or full directories;
- 900 idle connections to each listener of six nodes with low limits on open files;
- a replacement, a signature, a move, a closing and a reshare on clocks that were 8 hours ahead, and further ones after the correction;
- the gradual retirement of two lost operators.
