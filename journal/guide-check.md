# Following the operating guides literally

A model that had written neither the manual nor the code ran the guides command by command, at commits 324f5ae0 to f8062dec. It read the source only after a page had failed. It then repeated the deployment, a machine's replacement and a recovery from the corrected pages, as a user other than root.

## Method

Earlier trials ran on loopback as one user, which hides missing directories, file owners and relative paths. Here each of up to 17 hosts was a minimal Debian 12 with its own file system and its own mount, PID, control group and network namespaces, at the addresses of the deployment guide. systemd 252 was each host's PID 1. The pools had 36 or 40 operators instead of 120, and files travelled through a shared directory instead of `scp`.

| followed | result |
|---|---|
| The README's demo and its second block, in a fresh clone, with 300 operators | Passed |
| `scripts/build-release`, `scripts/check-installation`, and the second block after `go install` | Passed. The deployments below ran from the archive, except the upgrade |
| Deployment with two of three administrators, onboarding, and workers | Passed after the fixes below |
| All four systemd units, the template in its three roles | Keys, Schnorr and ECDSA signatures. `systemd-analyze verify` reports nothing. A superseded replica stayed down with status 6. After all hosts were killed and booted, a key took 3 s |
| Replacing a machine, with and without a worker | Passed, except for the worker |
| Archives in a directory and in SeaweedFS, `--encrypt`, backup files, copies, a truncated file, pruning and `ledger export --archive` | Passed |
| Recoveries: five lost disks, from a directory and a bucket; three lost disks, from the other two; only one outdated key file | No acknowledged key was missing |
| A refused restore, the last resort, and the export of a lost key | Passed |
| The upgrade from c5569bf2 with a rollback, and that of `keyforge dev` | Passed. A create waited 1.5 s across the rollback, and 3.4 s across the switch |
| `scripts/check-alerts`, with Debian's Prometheus and Alertmanager | Failed twice, and passes now |

## Stumbles

| where | what happened | fix |
|---|---|---|
| `referee restore --fence` | With an outdated key file, it waited 30 s, blamed the witnesses and suggested the last resort, although its backup held the replacement | It refuses before it sends the fence, and names the key file. If the backup lacks the replacement, it still cannot know |
| | It said that operators dial `:7400` | It prints the configured address |
| | Run as root, it left a `replaced-` directory that the service's user could not delete | That inherits the owner |
| `key reconcile --accept-loss` | An administrator got no output, and a tenant only the list of lost keys | It confirms the acceptance |
| Deployment | Nothing created `/var/lib/keyforge` on a coordinator's machine, or for a user other than root. Nothing said to stop `keyforge up` before starting a unit | Added |
| | The offline copy named three files. In one directory they fail with "open /var/genesis.json", because the configuration has relative paths. The copy also lacked `worker_directory`, so a recovered replica had no workers | One `tar` command, which the recovery and a replacement unpack |
| Workers | `worker_of = "ref1"` named no machine of the topology. The unit cannot run a directory `bundle`. An added worker has no `/readyz` without a flag. Two pages gave 512 MB and 1 GB | Corrected |
| Replacing a machine | The replica's workers kept dialing the old address | They take addresses only from their own replica, so the page has them restarted. Taking them from others would let one replica direct another's workers |
| Backups | The archivist lacked `genesis.json`, its unit could not read `/etc/keyforge`, and the bucket's example had no profile. The backup file was readable by everyone | Added |
| Upgrading | The replicas did not keep the program that a rollback needs. The page did not say how a unit gets `KEYFORGE_PREVIOUS_PROGRAM` | Added |
| Disaster recovery | The link for a quorum led to `admin submit`, which neither a fence nor a recovery takes. The steps for a lost key mixed the replica's machine with an administrator's, and omitted the second restore | Rewritten |
| The units | `systemd-analyze security` rated the exposure 3.7 | 2.8 with `RestrictNamespaces` and `SystemCallArchitectures` |

Both failures of `scripts/check-alerts`, which CI does not run, were faults that no longer cause their alert. Every alert must still fire, reach the webhook and clear.

| alert | the old fault | the new one |
|---|---|---|
| `KeyforgeDisputesFrequent` | All coordinators stop. They no longer run sessions | One of 31 operators stops |
| `KeyforgeBackupNotCovered` | Twelve witnesses lose their stores beside a following archive, which holds those entries | The same after the archive has stopped, and further keys were created |

## Not followed

- Real machines, DNS names, `scp`, Amazon's S3, logrotate, and the memory limits of control groups. Killing a host kept its page cache, so it was no power loss.
- `operator backup`, and the units with `key_unwrap_command`.
- The last resort with `--source`, `--retire`, `--accept-erased-secrets` or `resume-tenant`, and the selection with `--force`.
