#!/usr/bin/env -S python3 -B
"""Steps: production runs, is idle, and has the default --archive-interval of a minute. A block-level clone of its disks runs on an isolated network, with the
same archive, an interval of 200 ms and no fork. The clone restarts once, trims, and its grace period ends. With CONTROL=1 production's interval is 200 ms too.
Expected (docs/trim.md: a leader "deletes nothing while another cluster writes" the manifest): production still serves every acknowledged event."""
import glob
import os
import signal
import time

from harness import (IS_CONTROL, Cluster, create_archive_flags, expect, poll_until, require, run_case, run_command, signal_members,
                     start_members, stop_members, wait_until)
from lib_clone import create_clone, create_isolated_executable
from lib_trim import append_large_events

VOTER_FLAGS = ["--local-window", "1MiB", "--tail-size", "1MiB"]


def check_production_keeps_its_events():
    production = Cluster(voter_flags=[*create_archive_flags(), *VOTER_FLAGS]).start_until_ready()
    append_large_events(production.voters[0], "payment", 40)
    production.wait_until_archived(40)
    wait_until(lambda: all(voter.get_status()["archive"]["local_start_offset"] > 10 for voter in production.voters), "the removal of the first segments")
    stop_members(production.voters, signal.SIGTERM)
    production.voter_flags = [*create_archive_flags("200ms" if IS_CONTROL else "1m"), *VOTER_FLAGS]
    production.start_until_ready()
    time.sleep(3)
    first_path = min(glob.glob("archive/*/objects/*/*"))
    signal_members(production.voters, signal.SIGSTOP)
    clone = create_clone(production, voter_flags=[*create_archive_flags(), *VOTER_FLAGS])
    signal_members(production.voters, signal.SIGCONT)

    executable, clone.creates_automatically = create_isolated_executable(), False
    for voter in clone.voters:
        voter.executable = executable
    start_members(clone.voters)
    wait_until(lambda: run_command(executable, "append", "--request-id", "drill", "drill", "--servers", clone.servers).returncode == 0, "an append to the clone")
    time.sleep(2)  # The clone writes the manifest each second.
    stop_members(clone.voters, signal.SIGTERM)
    start_members(clone.voters)
    for arguments in [["config", "set", "trim-grace-period", "1s"], ["trim", "--before", 25]]:
        wait_until(lambda: run_command(executable, *arguments, "--servers", clone.servers).returncode == 0, f"{arguments} in the clone")
    poll_until(lambda: not os.path.exists(first_path), 20)

    voter = production.voters[0]
    require(voter.get_status().get("start_offset", 0) == 0, "production is trimmed")
    status_codes = [voter.send_request(f"/v1/events/{offset}")[0] for offset in (0, 5, 10)]
    expect(status_codes == [200] * 3, f"production answers {status_codes} for its acknowledged offsets 0, 5 and 10; its first object exists: {os.path.exists(first_path)}")
    return "production serves its events"


run_case(check_production_keeps_its_events)
