#!/usr/bin/env -S python3 -B
"""Steps: a clone runs at the same addresses, and both clusters commit. All of production reboots, and voter-3 to voter-5 get the copy's directories by mistake.
Two seconds after all five answer, the operator runs `recover --attest-not-restored`.
Expected: the voters report the conflict, and refuse the attestation. CONTROL=1 waits 5 s instead."""
import signal
import time

from harness import IS_CONTROL, Cluster, clone_directory, expect, list_states, poll_until, run_case, start_members, stop_members, wait_until
from lib_clone import run_drill
from lib_known import get_requested_attestation, run_recover


def check_attestation_is_refused():
    cluster = Cluster().start_until_ready()
    voters = cluster.voters
    acknowledged = voters[0].append_events("first", 3)
    copy = run_drill(cluster, 3)
    acknowledged |= cluster.start_until_ready().voters[0].append_events("second", 3)
    stop_members(voters, signal.SIGTERM)
    for voter, source in zip(voters[2:], copy.voters[2:]):
        clone_directory(source.data_directory, voter.data_directory)
    for voter in voters:
        voter.replace_runtime_directory()
    start_members(voters)
    wait_until(lambda: all(voter.get_status() for voter in voters), "all voters to answer")
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < (5 if IS_CONTROL else 2):
        print(f"{elapsed_seconds:.1f}s:{sum(bool(get_requested_attestation(voter)) for voter in voters)}", end=" ")
        time.sleep(0.2)
    print("voters offer an attestation")
    result = run_recover(voters, "--attest-not-restored")[0]
    if poll_until(lambda: "leader" in list_states(voters), 7):
        expect(False, f"recover returned {result}; states {list_states(voters)}; acknowledged {acknowledged}; voter-5 serves {voters[4].read_request_ids()}, and its append got {voters[4].try_append(3)}")
    return f"recover returned {result}; states {list_states(voters)}"


run_case(check_attestation_is_refused)
