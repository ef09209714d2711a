#!/usr/bin/env -S python3 -B
"""Steps: a retention stops at the cursor of a stopped reader, while three voters store 255 MB. Another program then leaves 150 MiB on each disk, so appends get 507.
As the retention's warning advises, the operator moves the cursor to the end of the log. No cursor was saved on the full disks before.
Expected (docs/operations.md, "Full disk"): cursors still work, so the retention frees the disks, and appends resume. With CONTROL=1 the program leaves 230 MiB, and appends get 507 too."""
from harness import IS_CONTROL, QUORLOG, Cluster, expect, get_last_line, list_warnings, run_case, run_command, wait_until
from lib_kafka import run_cli
from lib_known import set_voter_count
from lib_trim import append_large_events
from lib_voters import MIB, fill_disks_until_refusal, mount_disk

FREE_BYTES = (230 if IS_CONTROL else 150) * MIB


def check_appends_resume():
    cluster = set_voter_count(Cluster(), 3)
    for voter in cluster.voters:
        mount_disk(voter, 660)
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    run_cli(cluster, "cursors", "set", "billing", 0)
    run_cli(cluster, "config", "set", "retention", "2s")
    append_large_events(gateway, "scan", 255, 1_000_000)
    fill_disks_until_refusal(cluster, gateway, FREE_BYTES)
    wait_until(lambda: "the retention stops at cursor" in str(list_warnings(cluster.voters)), "the retention's warning")
    result = run_command(QUORLOG, "cursors", "set", "billing", "end", "--servers", cluster.servers, "--timeout", "3s")
    expect(gateway.try_append(60 if result.returncode == 0 else 15), f"appends do not resume; `cursors set` exited with {result.returncode}: {get_last_line(result.stderr)}; "
           f"the leader warns {list_warnings([cluster.find_leader()])}")
    return "the cursor moved, and the retention freed the disks"


run_case(check_appends_resume)
