#!/usr/bin/env -S python3 -B
"""Steps: another program fills one voter's disk, and the log outgrows that voter's preallocated segment. The program's file is then removed.
Expected (docs/operations.md, "Full disk"): the voter fails /readyz and says why, and is ready again once it has space."""
from harness import Cluster, expect, list_warnings, poll_until, run_case
from lib_trim import append_large_events
from lib_voters import fill_disk, get_filler_path, mount_disk, wait_for_disk_warning


def check_readiness():
    cluster = Cluster()
    full = cluster.voters[0]
    mount_disk(full)
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("first", 1)
    fill_disk(full)
    wait_for_disk_warning(full)
    end_offset = max(append_large_events(gateway, "scan", 70, 1_000_000))
    expect(poll_until(lambda: not full.is_ready() and "stores no batch" in str(list_warnings([full])), 30), f"ready: {full.is_ready()}; {list_warnings([full])}")
    get_filler_path(full).unlink()
    expect(poll_until(lambda: full.is_ready() and full.get_status()["end_offset"] > end_offset, 30), f"the voter has not caught up: {list_warnings([full])}")
    return "the voter was unready while it could store nothing"


run_case(check_readiness)
