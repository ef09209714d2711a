#!/usr/bin/env -S python3 -B
"""Steps: a voter of v0.2.0 has its volume cloned to a new host with this release, which waits for the name. The five old hosts lose power, and two return.
The operator sends --take-over, which is refused because the question has changed.
Expected: the refused command names the voters to start, as the status does. CONTROL=1 reads no status before the power cut."""
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, get_last_line, list_warnings, run_case, start_members, wait_until
from lib_known import copy_directory, cut_power, run_recover

PREVIOUS_RELEASE = "698a258"


def check_refusal_quotes_warning():
    cluster = Cluster()
    for voter in cluster.voters:
        voter.executable = f"bin/quorlog-{PREVIOUS_RELEASE}"
    cluster.start_until_ready().voters[0].append_events("before", 5)
    time.sleep(1)
    clone = cluster.create_replacement(cluster.voters[0])
    copy_directory(cluster.voters[0].data_directory, clone.data_directory)
    cut_power(cluster.voters[3:])
    for voter in cluster.voters[3:]:
        voter.executable = QUORLOG
    clone.start_process()
    for _ in range(0 if IS_CONTROL else 4):
        time.sleep(1)
        print(list_warnings([clone]))
    cut_power(cluster.voters[:3])
    start_members(cluster.voters[3:])
    wait_until(lambda: any("--attest-not-replaced" in warning and "start voter-2" in warning for warning in list_warnings([clone])), "the question about a replacement")
    exit_code, output = run_recover([clone], "--take-over", clone.name)
    expect(exit_code == 1 and "start voter-2" in output and "all other voters answer" not in get_last_line(output), f"two voters are down, and `recover` says: {output}")
    return get_last_line(output)


run_case(check_refusal_quotes_warning, revisions=[PREVIOUS_RELEASE])
