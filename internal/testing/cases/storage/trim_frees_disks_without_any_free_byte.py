#!/usr/bin/env -S python3 -B
"""Steps: the disks of three voters without an archive fill up, until appends get 507. Another program then takes their reserve. An admin trims the log.
Expected (docs/operations.md, "Full disk"): the voters remove the trimmed segments, although they can write no checkpoint before that, and appends resume."""
from harness import Cluster, expect, run_case, wait_until
from lib_full_reserve import append_until_storage_full, describe_disks
from lib_known import set_voter_count
from lib_trim import trim_log
from lib_voters import fill_disk, mount_disk


def check_trim():
    cluster = set_voter_count(Cluster(), 3)
    for voter in cluster.voters:
        mount_disk(voter, 660)
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("first", 1)
    end_offset = append_until_storage_full(gateway)
    for voter in cluster.voters:
        last_segment_time = sorted((voter.data_directory / "log").glob("*.seg"))[-2].stat().st_mtime
        wait_until(lambda: all((path := voter.data_directory / name).exists() and path.stat().st_mtime > last_segment_time for name in ("logstate", "index")), "the checkpoints")
        fill_disk(voter)
    trim_log(cluster, end_offset)
    expect(gateway.try_append(60), f"no append succeeds 60 s after the trim; {describe_disks(cluster)}")
    return "the trim freed the disks"


run_case(check_trim)
