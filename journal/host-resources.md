# Limits follow the host

## Problem

Two reproductions on the programs of c5569bf2 stopped nodes with ordinary settings.

- With a limit of 1,024 open files, one tenant's idle connections stopped three replicas. The API admitted 4,096 connections whatever the limit, and the next file of the store could not be opened.
- With its key file as a bind mount, an operator ran without a warning until `admin rotate-pool`. Its rename then failed with EBUSY, and it exited after every start. Eleven such operators stopped signing.

Both have one cause: a constant stood for what the host allows, and nothing checked it before the rare moment of need. A search for the same kind found the link handshakes (512 descriptors), the telemetry listener and the control socket (no limit), the API's 400 MiB, inodes, the limit on a file's size, an operator's free space, and the directory of the authority file.

## Options

| option | result |
|---|---|
| Refuse to start below the full need | A replica would need 6,348 descriptors with 300 operators. Hosts with the old hard limit of 4,096, and operators with read-only key files, work today and would all stop at the upgrade. Rejected |
| Free descriptors when storage gets EMFILE | It needs a retry in every path of the store, and a connection can take the freed descriptor first. Not built |
| Divide the limit in advance, and report what is lacking | Chosen. The start fails only if one link per peer does not fit |
| Detect an irreplaceable key file with `statx` and `access` | That finds mount points and modes, but not security modules, sticky directories or owners that cannot be kept. Rejected for the key file, and used for its directory, whose writes were never fatal |
| Replace the key file by the same bytes at the start | Chosen. It costs two syncs per start |

## Design

`host.Monitor` reserves descriptors for storage, tunnels and local listeners, and four for each peer. Handshakes get at most a sixteenth of the limit, and the API the rest. With 1,024 descriptors and 38 peers that is 64 handshakes and 296 connections. The API reads its limit at each new connection, so it follows a growing pool and `prlimit`. The number of handshakes is fixed at the start.

A check at the start cannot cover a file that becomes irreplaceable later. A failed replacement is therefore no longer fatal. The operator repeats the whole write every 5 s, with a new temporary file, so no retry depends on a failed sync. Until one succeeds it registers no secret and reports no erasure. A key file that is unreadable or has another signing key still stops it.

Nodes send replicas only flags, so that no operator's text reaches an administrator's terminal. Up to f operators cause only a notice.

## Not covered

Limits on threads, control groups of version 1, and user quotas, which `statfs` does not show. The memory limit is tested on a copy of the kernel's files, and not in a real control group. The reserve of 512 descriptors is derived from the stores' and tunnels' limits, not measured at a peak.
