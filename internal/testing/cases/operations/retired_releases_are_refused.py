#!/usr/bin/env -S python3 -B
"""Steps, for v0.1.0 and v0.2.0: a gateway, a follower, a voter and the command of that release connect to a current cluster. Then one voter
of a cluster of that release is restarted with this one. That cluster loses power, two more voters return with the old release, and all three are attested.
Expected: each refusal names the upgrade step. No refused member serves or acknowledges anything, and the mixed voters form no quorum.
The old cluster has every event after the voter's return to the old release, and after a start of all voters with this one."""
import os
import signal

from harness import QUORLOG, Cluster, are_ready, expect, list_warnings, poll_until, run_case, run_command, start_members, stop_members, wait_until
from lib_known import cut_power, set_voter_count

RETIRED_RELEASES = ["f52c558", "698a258"]
UPGRADE_STEP = "to v0.3.0 first"


def start_release(members, executable):
    for member in members:
        member.executable = executable
    start_members(members)


def expect_no_service(member):
    expect(not member.is_ready() and not member.try_append(0) and not member.read_events(), f"the refused {member.name} serves clients")


def check_current_cluster_refuses(executable, name):
    cluster = set_voter_count(Cluster(name), 3).start_until_ready()
    leader = cluster.find_leader()
    acknowledged = leader.append_events("before", 2)
    for arguments in (["append", "data"], ["read"]):
        result = run_command(executable, *arguments, "--servers", cluster.servers, "--timeout", "2s")
        expect(result.returncode and not result.stdout and "upgrade a client to v0.3.0" in result.stderr, f"{executable} {arguments} gave {result}")
    voter = next(voter for voter in cluster.voters if voter is not leader)
    stop_members([voter])
    voter.data_directory = voter.data_directory.with_name("empty")
    voter.replace_runtime_directory()
    members = [voter, cluster.add_member("gateway"), cluster.add_member("follower")]
    for member in members:
        if member is not voter:
            member.flags += ["--join", leader.address]  # The old releases log only the first failure of a state exchange.
        start_release([member], executable)
        expect(poll_until(lambda: UPGRADE_STEP in member.log_path.read_text() + str(member.get_status()), 20),
               f"the {member.role} of {executable} does not name the upgrade step: {member.log_path.read_text()[-600:]}")
        expect_no_service(member)
    expect(poll_until(lambda: UPGRADE_STEP in str(list_warnings([leader])), 10), f"the leader warns {list_warnings([leader])}")
    expect(leader.read_request_ids() == acknowledged, f"the log is {leader.read_request_ids()}, expected {acknowledged}")
    stop_members(cluster.members)


def check_retired_cluster_excludes_current_voter(executable, name):
    cluster = Cluster(name)
    voters, upgraded = cluster.voters, cluster.voters[0]
    start_release(voters, executable)
    acknowledged = upgraded.append_events("before", 2)
    wait_until(lambda: are_ready(voters), "the voters to be ready")
    stop_members([upgraded], signal.SIGTERM)
    start_release([upgraded], QUORLOG)
    expect(poll_until(lambda: UPGRADE_STEP in str(list_warnings([upgraded])), 20), f"the upgraded voter warns {list_warnings([upgraded])}")
    expect_no_service(upgraded)
    acknowledged |= voters[1].append_events("payment", 2)

    cut_power(voters)
    start_members(voters[:3])
    wait_until(lambda: all(voter.get_status() for voter in voters[:3]), "three voters to answer")
    for voter in voters[:3]:
        run_command(voter.executable, "recover", "--servers", voter.address, "--attest-not-restored", "--timeout", "1s")
    expect(not voters[1].try_append(0), "voters of both releases formed a quorum")
    stop_members([upgraded])
    start_release([upgraded, *voters[3:]], executable)
    wait_until(lambda: are_ready(voters), "the voters of the old release to be ready")
    upgraded.expect_events(acknowledged, "after the return to the old release")

    stop_members(voters, signal.SIGTERM)
    start_release(voters, QUORLOG)
    acknowledged |= upgraded.append_events("after", 2)
    upgraded.expect_events(acknowledged, "after the start of all voters with this release")
    stop_members(voters)


def check_retired_releases_are_refused():
    for release in RETIRED_RELEASES:
        executable = os.path.abspath(f"bin/quorlog-{release}")
        check_current_cluster_refuses(executable, f"current-{release}")
        check_retired_cluster_excludes_current_voter(executable, f"retired-{release}")
    return "members and clients of both releases were refused with the upgrade step"


run_case(check_retired_releases_are_refused, revisions=RETIRED_RELEASES)
