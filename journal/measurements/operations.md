# Following the operations guide

`docs/operations.md` had never been followed as a whole, so a model that had not written it ran it once, in order.

## Setup

Nine virtual machines: five voters, a spare, a follower and a gateway with 2 cores each, and one with 4 cores for SeaweedFS,
Prometheus and the clients. Their network is tunneled and their processors vary, so each figure is one noisy run. Members ran from
the release archive as the user `quorlog`, with credentials, 8 GiB disks and `--local-window 1GiB`.

Every 10 s the load started `quorlog bench --rate 1000 --duration 10s` and a backlog of 200 scans through `examples/depot`, while
`examples/billing` tailed. `quorlog bench --rate 1500 --payload random --event-size 16KiB --duration 65s` added 1.6 GB of history.

**The unit has still not run under systemd**, which the machines lack. It passes `systemd-analyze verify`, and a shell function
reproduced its user, environment, directories and `NoNewPrivileges`, but not its mount restrictions or restarts. Local copies replaced
`scp`, and a reboot was a loss of unsynced writes plus removal of `/run/quorlog`.

## Results

| Procedure | Result |
|---|---|
| New disk, during 25 MB/s of appends | A checkpoint and about 1.5 GB at 70 MB/s; ready in 23 s. No append failed. |
| New host | A checkpoint and about 1.2 GB at 82 MB/s; ready in 17 s. No append failed. The old host returned and retired itself. |
| Rolling upgrade between two close commits | Each member was ready within 1.3 s. No append failed; the longest gap between acknowledgements was 158 ms. |
| `renew` and the three steps of `rotate` | No append failed; the longest gap was 219 ms, at `finish`. |
| Power loss on all voters, of which three return | They waited, and named the remedy. An append succeeded 0.23 s after the attestation. |
| One of the missing two replaced meanwhile | It offered `--take-over`, and then joined without it once the three had a quorum. |
| Archive down until all disks are full | `storage_full`; reads and cursors worked. Appends resumed 2 s after SeaweedFS started. |
| Another program takes the leader's last byte | No append failed, and it stayed the leader. |
| The same on all voters, one of which restarts | `storage_full`; reads and cursors worked. Appends resumed when the files were removed. |
| Restore of 1.9 GB on five hosts at once | 13 to 29 s, with equal end offsets. Sent again, the 46 backlogs stored before that end were all duplicates, and the 5 after it all new. |

The bench that spanned the first power loss timed out before it could verify, so the fault was repeated under
`quorlog bench --rate 1000 --duration 45s --timeout 300s`. It verified all 45,145 appends across 25 s without a quorum. After the
restore, none of the 12,800 scans was stored twice, and billing had charged each. A full disk on a cluster with no archive was not tried.

Prometheus scraped all seven members with the documented configuration, and had every metric that `deploy/alerts.yml` names. With
each `for` shortened to 10 s, `NoLeader`, `VoterDown`, `MemberUnavailable`, `AppendsFailing`, `AppendsSlow`, `DiskFilling` and `Warning`
fired during their faults. `ArchiveBehind` was only seen pending. No fault here provokes the other five.

## What was wrong

| Problem | Correction |
|---|---|
| No voter started: the guide never gave `aws-credentials` to the service's user, nor its format. | The guide does both. |
| The critical `QuorlogDiskFilling` was pending on healthy voters, because it extrapolated the growth of a log that stops at the local window. | It uses the trend only without a working archive. No alert is then pending on a healthy cluster. |
| `mv /var/lib/quorlog` fails when that is the mount point of the recommended SSD. | The restore moves the contents. |
| "The same new IDs" never appear, because `certificate_id` differs between members. The check also had no command. | The guide names the fields and gives the command. |
| Nothing created Prometheus's token, or said that a rotation or a new host affects it. | Both guides do. |
| A disk is "full" with 266 MB free. | The guide states the reserve. |
| The unit had `ExecReload` twice. | One is removed. |

Left as they are:

- No scope permits only monitoring, so Prometheus's token can read events and move cursors.
- After a rolling restart, `quorlog elections` dates the last earlier election at the first restart.
- A catch-up reported 11 s left, 2 s before it ended. Its last events were much smaller than the earlier ones.
