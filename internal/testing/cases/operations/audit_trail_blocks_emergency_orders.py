#!/usr/bin/env -S python3 -B
"""Steps, for each variant:
- transfer, resume: an admin token uses up its share of the audit trail. It moves the leader, or resumes the superseded cluster.
- attest: all hosts lose power, and three voters return. Their file systems have no free inode. The operator attests.
Expected: the order succeeds, and the trail then has it. With CONTROL=1 the share and the inodes are left alone."""
import contextlib
import itertools
import json
import signal

from harness import (IS_CONTROL, VARIANT, Cluster, create_archive_flags, expect, poll_until, require_restore, run_case, run_required,
                     start_members, stop_members, wait_until)
from lib_guards import SecureCluster, send_http
from lib_known import cut_power, get_requested_attestation, set_voter_count, wait_until_stored

VARIANTS = ("transfer", "resume", "attest")


def use_up_share(cluster):
    def set_pool_size():
        return send_http(cluster.voters[0], cluster.admin_token, "PUT", "/v1/config/audit-pool-kib", json.dumps({"value": "16"}))[0]
    wait_until(lambda: IS_CONTROL or any(set_pool_size() == 507 for _ in range(200)), "a full share")


def expect_order(cluster, action, *arguments):
    """Repeat the command after any failure but that of the trail, such as an unknown outcome. Each attempt may add an entry."""
    def try_command():
        result = cluster.run_admin_command(*arguments)
        expect("storage_full" not in result.stderr, f"`{arguments[0]}` exited with {result.returncode}: {result.stderr}")
        return result.returncode == 0 or list_token_names()

    def list_token_names():
        entries = json.loads(cluster.run_admin_command("audit", "--json").stdout or "{}").get("entries", [])
        return {entry.get("token_name") for entry in entries if entry["action"] == action}

    wait_until(try_command, f"`{arguments[0]}` to succeed")
    token_names = poll_until(list_token_names, 120)
    expect(token_names == {"admin"}, f"the entries of {action} have the token names {token_names}")
    return f"the trail has {action}"


def check_transfer():
    cluster = SecureCluster(gateway_count=0).start_until_ready()
    use_up_share(cluster)
    return expect_order(cluster, "leader.transfer", "transfer-leader")


def check_resume():
    cluster = SecureCluster(gateway_count=0, voter_flags=create_archive_flags()).start_until_ready()
    use_up_share(cluster)
    wait_until(lambda: cluster.run_admin_command("append", "first").returncode == 0, "an append")
    cluster.wait_until_archived(1)
    stop_members(cluster.voters, signal.SIGTERM)
    successor = set_voter_count(Cluster("successor", voter_flags=create_archive_flags()), 1)
    require_restore("--archive", "archive", "--data-dir", successor.voters[0].data_directory, "--supersede")
    successor.start_until_ready()
    start_members(cluster.voters)
    successor_id = wait_until(lambda: cluster.find_leader().get_status().get("archive", {}).get("superseded_by"), "the cluster to find its successor")
    stop_members(successor.voters, signal.SIGTERM)
    return expect_order(cluster, "cluster.resume", "cluster", "resume", "--superseded-by", successor_id)


def check_attest():
    cluster = SecureCluster(gateway_count=0)
    returning = cluster.voters[:3]
    for voter in returning:
        voter.data_directory.mkdir(parents=True)
        run_required("mount", "-t", "tmpfs", "-o", "size=400m,nr_inodes=2000", "tmpfs", voter.data_directory)
    cluster.start_until_ready()
    wait_until(lambda: all(voter.get_status().get("feature_level", 0) >= 4 for voter in cluster.voters), "feature level 4")
    wait_until(lambda: cluster.run_admin_command("append", "first", "--request-id", "first-event").returncode == 0, "an append")
    wait_until_stored(cluster.voters, "first-event")
    cut_power(cluster.voters)
    start_members(returning)
    wait_until(lambda: all(map(get_requested_attestation, returning)), "the voters to wait for an attestation")
    for voter in [] if IS_CONTROL else returning:
        with contextlib.suppress(OSError):
            for index in itertools.count():
                (voter.data_directory / f"other-{index}").touch()
    return expect_order(cluster, "voter.attest", "recover", "--attest-not-restored")


run_case(globals()[f"check_{VARIANT}"])
