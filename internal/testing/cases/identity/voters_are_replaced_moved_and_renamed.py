#!/usr/bin/env -S python3 -B
"""Steps: with `voters assign`, replace the leader, move a voter with its disk, replace one under a new name, and rename one at its address.
Then wipe the voter whose name sorts differently, and cut the power. Expected: each step ends with five ready voters that have every event."""
import json
import shutil
import signal

from harness import QUORLOG, Cluster, are_ready, expect, list_warnings, poll_until, run_case, run_required, start_members, stop_members, wait_until
from lib_known import cut_power


def list_voters(cluster):
    return json.loads(run_required(QUORLOG, "voters", "list", "--json", "--servers", cluster.servers))


def check_assignments():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    acknowledged = {}

    def expect_whole_cluster(step):
        expect(poll_until(lambda: are_ready(cluster.members), 30), f"after {step}, a member is not ready: {list_warnings(cluster.members)}")
        acknowledged.update(gateway.append_events(step.replace(" ", "-"), 3))
        for voter in cluster.voters:
            voter.expect_events(acknowledged, f"on {voter.name} after {step}")
        listed, expected = [(voter["name"], voter["address"]) for voter in list_voters(cluster)["voters"]], [(voter.name, voter.address) for voter in cluster.voters]
        expect(listed == expected, f"after {step}, `voters list` has {listed}, expected {expected}")

    expect_whole_cluster("the creation")
    leader = cluster.find_leader()
    cluster.replace_voter(leader)
    wait_until(lambda: list_voters(cluster)["learners"] == [{"name": leader.name, "address": leader.address}], "the former leader to be a learner")
    expect(not leader.is_ready(), "the replaced voter is ready")
    stop_members([leader])
    expect_whole_cluster("the replacement")

    moved = cluster.create_replacement(cluster.voters[1])
    stop_members([cluster.voters[1]], signal.SIGTERM)
    shutil.move(cluster.voters[1].data_directory, moved.data_directory)
    cluster.replace_voter(cluster.voters[1], moved)
    expect_whole_cluster("the move")

    former = cluster.voters[0]
    renamed = cluster.replace_voter(former, cluster.create_replacement(former, "voter-6"))
    stop_members([former])
    expect_whole_cluster("the replacement with a new name")

    former = cluster.voters[2]
    in_place = cluster.create_replacement(former, "voter-0")
    in_place.ip, in_place.data_directory = former.ip, former.data_directory
    stop_members([former], signal.SIGTERM)
    cluster.replace_voter(former, in_place)
    expect_whole_cluster("the rename")

    stop_members([renamed])
    shutil.rmtree(renamed.data_directory)
    renamed.start_process()
    expect_whole_cluster("the wipe")

    cut_power(cluster.voters)
    start_members(cluster.voters)
    expect_whole_cluster("the power cut")
    expect(poll_until(lambda: not list_warnings(cluster.members), 10), f"warnings remain: {list_warnings(cluster.members)}")
    return f"generations {[voter['generation'] for voter in list_voters(cluster)['voters']]}"


run_case(check_assignments)
