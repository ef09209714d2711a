#!/usr/bin/env -S python3 -B
"""Steps: three voters lose their disks, and all five run again. Only a restore can help.
Expected: `quorlog recover` does not advise starting voters that run. With CONTROL=1 two voters lose their disks."""
import shutil
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_command, start_members, stop_members


def check_advice_is_true():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("payment", 5)
    lost_voters = cluster.voters[:2 if IS_CONTROL else 3]
    stop_members(lost_voters)
    for voter in lost_voters:
        shutil.rmtree(voter.data_directory)
    start_members(lost_voters)
    time.sleep(8)
    output = run_command(QUORLOG, "recover", "--servers", cluster.servers).stdout
    advice = [line for line in output.splitlines() if "start or reconnect" in line]
    expect(not advice, f"all five voters run, and recover says {advice}")
    return "recover advises starting no voter"


run_case(check_advice_is_true)
