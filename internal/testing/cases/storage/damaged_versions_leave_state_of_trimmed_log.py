#!/usr/bin/env -S python3 -B
"""Steps: a cluster without an archive has versioned keys and a cursor, and is trimmed. With all voters stopped, one byte is damaged in the same files of each:
those of key versions, or the checkpoint. They run, stop, and run again. The bytes then read correctly again. With CONTROL=1 no byte is damaged.
Expected: damaged versions leave the cursor and plain appends working. No file is replaced, so the whole state returns without another restart."""
import signal

from harness import IS_CONTROL, VARIANT, Cluster, expect, list_warnings, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import set_voter_count
from lib_trimmed_state import expect_state, send_request, store_state_and_trim

VARIANTS = ("versions", "versions_of_one_voter", "checkpoint_of_one_voter")


def check_state_returns():
    cluster = set_voter_count(Cluster(), 1 if VARIANT.endswith("one_voter") else 3).start_until_ready()
    cursor = store_state_and_trim(cluster, 300_000)
    is_checkpoint = VARIANT.startswith("checkpoint")
    pattern = "logstate" if is_checkpoint else "versions-" + "?" * 16
    wait_until(lambda: all(any(voter.data_directory.glob(pattern)) for voter in cluster.voters), f"the files {pattern}")
    stop_members(cluster.voters, signal.SIGTERM)
    paths = [] if IS_CONTROL else [path for voter in cluster.voters for path in voter.data_directory.glob(pattern)]

    def flip_bytes():
        for path in paths:
            expect(path.exists(), f"{path} is deleted")
            with open(path, "r+b") as file:
                file.seek(100)
                flipped = file.read(1)[0] ^ 1
                file.seek(100)
                file.write(bytes([flipped]))

    def has_warning(voter):
        return any("cannot use its stored replicated state" in warning for warning in voter.get_status().get("warnings") or [])

    flip_bytes()
    for is_last_start in (False, True):
        start_members(cluster.voters)
        expect(poll_until(lambda: IS_CONTROL or all(map(has_warning, cluster.voters)), 60), f"the warnings are {list_warnings(cluster.voters)}")
        if not is_checkpoint:
            voter = cluster.voters[0]
            expect(poll_until(lambda: send_request(voter, "GET", "/v1/cursors/billing") == (200, cursor) and voter.try_append(10), 60), "the cursor or an append fails")
        if not is_last_start:
            stop_members(cluster.voters, signal.SIGTERM)
    flip_bytes()
    expect(poll_until(lambda: not any(map(has_warning, cluster.voters)), 60), f"the files are intact, and the warnings are {list_warnings(cluster.voters)}")
    expect_state(cluster, cursor, "after the files became readable")
    return "the state returned"


run_case(check_state_returns)
