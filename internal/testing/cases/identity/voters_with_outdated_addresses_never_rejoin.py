#!/usr/bin/env -S python3 -B
"""Steps: (1) two voters are replaced and keep running. A third is wiped, and its --voters still names them.
(2) A voter stops and is replaced, and then all its peers are. It starts without a reboot, and is assigned its slot again.
(3) A wiped voter's --voters has no current address.
Expected: the first two become voters. The third names the cluster that dials it, and joins with that ID."""
import shutil

from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, run_case, stop_members


def restart_wiped(voter, listed_voters, *flags):
    stop_members([voter])
    shutil.rmtree(voter.data_directory)
    addresses = {listed.name: listed.address for listed in [*listed_voters, voter]}
    voter.flags = ["--voters", ",".join(map("=".join, addresses.items())), *flags]
    voter.start_with_flags("--role", "voter", "--name", voter.name, "--listen", voter.address, "--data-dir", voter.data_directory,
                           "--runtime-dir", voter.runtime_directory, *voter.flags)


def check_voters_rejoin():
    cluster = Cluster().start_until_ready()
    acknowledged, former = cluster.voters[0].append_events("before", 3), list(cluster.voters)
    stop_members([first := former[0]])
    for voter in former[:3]:
        cluster.replace_voter(voter)
    stop_members(former[1:3] if IS_CONTROL else [])
    restart_wiped(wiped := cluster.voters[4], former)
    expect(poll_until(wiped.is_ready, 15), f"beside former owners, the wiped voter is not ready: {list_warnings([wiped])}")

    for voter in former[3:]:
        cluster.replace_voter(voter)
    stop_members(former[1:])
    if IS_CONTROL:
        first.replace_runtime_directory()
    first.start_process()
    expect(not (error := cluster.run_assignment(cluster.voters[0], first, "--timeout", "10s")), f"the former owner was not assigned: {error}")
    first.expect_events(acknowledged, "after the return of the former owner")

    if not IS_CONTROL:
        restart_wiped(first, former)
        expect(poll_until(lambda: cluster.id in str(list_warnings([first])), 10), f"the wiped voter warns: {list_warnings([first])}")
        restart_wiped(first, former, "--cluster-id", cluster.id)
        expect(poll_until(first.is_ready, 15), f"with the cluster ID, the wiped voter is not ready: {list_warnings([first])}")
    return "each voter rejoined"


run_case(check_voters_rejoin)
