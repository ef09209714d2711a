#!/usr/bin/env -S python3 -B
"""Steps: one voter restarts from a file-level copy of its directory. Later all five do, and the operator attests; then the originals are put back.
Expected: the single copy gets a new directory ID and generation. Five copies acknowledge nothing and name the cause. With --skip-directory-check a copy
keeps its ID, and the status warns."""
import shutil
import signal

from harness import Cluster, expect, list_warnings, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import copy_directory, run_recover


def restart_from_copies(voters):
    stop_members(voters, signal.SIGTERM)
    for voter in voters:
        shutil.rmtree(f"original-{voter.name}", ignore_errors=True)
        voter.data_directory.rename(f"original-{voter.name}")
        copy_directory(f"original-{voter.name}", voter.data_directory)
    start_members(voters)


def check_copies():
    cluster = Cluster().start_until_ready()
    voters = cluster.voters
    acknowledged = voters[0].append_events("payment", 5)

    def get_assignment(slot):
        return wait_until(lambda: (assignment := voters[4].get_status()["assignments"][slot]).get("directory_id") and assignment, "a record")

    before = [get_assignment(slot) for slot in (0, 1)]
    voters[1].flags = ["--skip-directory-check"]
    restart_from_copies(voters[:2])
    for voter in voters[:2]:
        wait_until(voter.is_ready, f"{voter.name} to be ready")
    after = [get_assignment(slot) for slot in (0, 1)]
    expect(after[0]["generation"] == 1 and after[0]["directory_id"] != before[0]["directory_id"], f"the copy has {after[0]}, and the original had {before[0]}")
    expect((after[1]["generation"], after[1]["directory_id"]) == (0, before[1]["directory_id"]), f"the unchecked copy has {after[1]}")
    expect("--skip-directory-check" in str(list_warnings(voters[1:2])), f"the unchecked voter warns {list_warnings(voters[1:2])}")

    voters[1].flags = []
    restart_from_copies(voters)
    expect(poll_until(lambda: all("file-level copy" in str(list_warnings([voter])) for voter in voters), 10), f"the copies warn {list_warnings(voters)}")
    run_recover(voters, "--attest-not-restored")
    expect(not voters[0].try_append(4), "five file-level copies acknowledged an append")

    stop_members(voters)
    for voter in voters:
        shutil.rmtree(voter.data_directory)
        shutil.move(f"original-{voter.name}", voter.data_directory)
    cluster.start_until_ready().voters[0].expect_events(acknowledged, "with the originals")
    return "the copies counted as lost disks"


run_case(check_copies)
