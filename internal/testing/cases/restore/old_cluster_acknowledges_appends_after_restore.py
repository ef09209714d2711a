#!/usr/bin/env -S python3 -B
"""Steps: a failover to another region, as in docs/failover.md. All voters are killed while the archive lacks 30 events that a follower has.
`restore --supersede` builds a new cluster at other addresses. Then the old voters start again, as systemd would start them.
Expected: --supersede is refused while the old cluster runs. The new cluster has every event. The old one acknowledges nothing and says why,
also after a restart without the archive, until `cluster resume`. With CONTROL=1 the restore is a rehearsal, and the old cluster acknowledges."""
import json
import os
import signal
import time

from harness import (IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, list_warnings, poll_until, require, require_restore, run_case,
                     run_command, run_required, run_restore, start_members, stop_members, wait_until)
from lib_known import copy_directory, set_voter_count


def expect_refusal(old_cluster, successor_id):
    """Restart the old voters, and send appends to each member from its first moment until all have refused one as superseded."""
    start_members(old_cluster.voters)

    def is_refused(member):
        status_code, body = member.send_request("/v1/events", b"old", {"Idempotency-Key": "refund/42"})
        expect(status_code not in (200, 201), f"{member.name} of the old cluster acknowledged an append: {body}")
        return status_code == 503 and json.loads(body)["code"] == "superseded" and successor_id in json.loads(body)["detail"]

    members = [member for member in old_cluster.members if member.role != "follower"]
    expect(poll_until(lambda: all([is_refused(member) for member in members]), 30, 0), f"no refusal names the successor: {list_warnings(members)}")
    expect(any(f"--superseded-by {successor_id}" in warning for warning in list_warnings(old_cluster.voters)), "no warning names the successor")


def check_failover():
    old_cluster = set_voter_count(Cluster(voter_flags=create_archive_flags("2s")), 3)
    gateway, follower = old_cluster.add_member("gateway"), old_cluster.add_member("follower")
    old_cluster.start_until_ready()
    acknowledged = gateway.append_events("archived", 10)
    old_cluster.wait_until_archived(10)
    result = run_restore("--archive", "archive", "--supersede", "--data-dir", "restored")
    expect(result.returncode == 1 and "is running" in result.stderr, f"beside the running cluster, restore exited with {result.returncode}: {result.stderr}")

    os.rename("archive", "unmounted")
    acknowledged |= gateway.append_events("cached", 30)
    wait_until(lambda: any(b"cached-29" in path.read_bytes() for path in follower.data_directory.glob("cache/*.cache")), "the follower's cache")
    stop_members([*old_cluster.voters, follower])
    os.rename("unmounted", "archive")
    require_restore("--archive", "archive", "--source", follower.data_directory, "--data-dir", "restored", *["--supersede"] * (not IS_CONTROL))
    new_cluster = set_voter_count(Cluster("recovery", voter_flags=create_archive_flags()), 3)
    for voter in new_cluster.voters:
        copy_directory("restored", voter.data_directory)
    new_leader = new_cluster.start_until_ready().find_leader()
    new_leader.expect_events(acknowledged, "after the failover")
    require(new_leader.try_append(30, "refund/42", b"new"), "the restored cluster acknowledged no append")
    if IS_CONTROL:
        start_members(old_cluster.voters)
        expect(gateway.try_append(30), f"after a rehearsal, the old cluster acknowledges nothing: {list_warnings(old_cluster.voters)}")
        return "a rehearsal left the old cluster alone"

    expect_refusal(old_cluster, new_cluster.id)
    expect(new_leader.try_append(10), "the restored cluster acknowledges no append since the old voters have returned")
    stop_members(new_cluster.voters, signal.SIGTERM)
    # docs/failover.md gives the old cluster two seconds to save the record.
    time.sleep(2)
    stop_members(old_cluster.voters, signal.SIGTERM)
    os.rename("archive", "unmounted")
    expect_refusal(old_cluster, new_cluster.id)
    os.rename("unmounted", "archive")

    resume = [QUORLOG, "cluster", "resume", "--servers", old_cluster.servers, "--superseded-by"]
    expect(new_cluster.id in run_command(*resume, old_cluster.id).stderr, "cluster resume with another ID did not name the successor")
    run_required(*resume, new_cluster.id)
    expect(gateway.try_append(10) and gateway.read_request_ids().get(40) != "refund/42", "the resumed cluster acknowledges nothing, or stored a refused append")
    stop_members(old_cluster.voters)
    start_members(old_cluster.voters)
    expect(gateway.try_append(30), f"after a restart, the resumed cluster acknowledges nothing: {list_warnings(old_cluster.voters)}")
    return "the follower's events survived, and the old cluster refused appends until it was resumed"


run_case(check_failover)
