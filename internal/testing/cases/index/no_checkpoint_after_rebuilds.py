#!/usr/bin/env -S python3 -B
"""Steps: four voters restart one at a time with a damaged index manifest, and finish their rebuilds. The fifth voter's disk is then replaced.
Expected: the replacement recovers. CONTROL=1 damages no index."""
import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, list_states, list_warnings, poll_until, run_case, stop_members, wait_until
from lib_design import append_random_events, get_local_start_offset
from lib_stress import damage_index


def check_replacement_recovers():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]).start_until_ready()
    *sources, replaced = cluster.voters
    append_random_events(sources[0], "first", 60, 64 << 10)
    wait_until(lambda: min(map(get_local_start_offset, sources)) > 30, "the removal of the first 30 events")
    time.sleep(3)
    for voter in sources:
        stop_members([voter], signal.SIGTERM)
        if not IS_CONTROL:
            damage_index(voter)
        voter.start_process()
        wait_until(voter.is_ready, f"the rebuild of {voter.name}")
    stop_members([replaced])
    shutil.rmtree(replaced.data_directory)
    replaced.start_process()
    expect(poll_until(replaced.is_ready, 20), f"the states are {list_states(cluster.voters)}, the warnings {list_warnings(cluster.voters)}; {sources[0].log_path.read_text()[-200:]}")
    return "the replacement recovered"


run_case(check_replacement_recovers)
