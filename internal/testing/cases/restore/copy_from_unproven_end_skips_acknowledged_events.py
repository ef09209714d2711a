#!/usr/bin/env -S python3 -B
"""Steps: the leader stores five events that never commit, among them version 2 of a payment, and crashes. The other voters acknowledge another version 2,
six scans and version 3, and are lost before their upload. The operator restores from the archive and the first leader's directory, with the plan's --end-offset.
The old voters return, and the operator runs both commands of "Copy the lost events" in docs/failover.md. With CONTROL=1 the leader has no uncommitted events.
Expected: each acknowledged event is copied or listed as omitted, and version 3 is stored only directly after the version 2 that its writer read."""
import json
import re
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, are_ready, create_archive_flags, expect, require, run_case, run_command, run_required, signal_members, start_members, stop_members, wait_until
from lib_known import copy_directory, set_voter_count
from lib_lost_events import read_log, run_cli, start_old_cluster, suspend_uploads


def encode_append(request_id, expected_version, scan_count=0):
    events = [{"topic": "payments", "key_text": "P-1", "expected_version": expected_version, "data_text": request_id}] + [{"data_text": "scan"}] * scan_count
    return json.dumps({"request_id": request_id, "events": events}).encode()


def append_version(voter, request_id, expected_version):
    wait_until(lambda: b'"offset"' in voter.send_request("/v1/appends", encode_append(request_id, expected_version))[1], f"the receipt of {request_id}")


def check_acknowledged_events_are_copied():
    old_cluster = start_old_cluster()
    run_cli(old_cluster, "topics", "create", "payments", "--versioned")
    append_version(old_cluster.voters[0], "paid", 0)
    suspend_uploads(old_cluster)
    leader = old_cluster.find_leader()
    replicas = [voter for voter in old_cluster.voters if voter is not leader]
    leader.append_events("before", 1)
    run_cli(old_cluster, "cursors", "set", "billing", 0)  # Its batch proves the commit of that event.
    signal_members(replicas, signal.SIGSTOP)
    if not IS_CONTROL:
        body = leader.send_request("/v1/appends", encode_append("cancelled", 1, scan_count=4))[1]
        require(b'"offset"' not in body, f"the leader answered {body!r} without a quorum")
    stop_members(old_cluster.voters)
    record_paths = set(Path("archive").glob("*/leaders/*"))
    start_members(replicas)
    wait_until(lambda: set(Path("archive").glob("*/leaders/*")) - record_paths, "the new leader's first update of the manifest")
    append_version(replicas[0], "amended", 1)
    scan_ids = list(replicas[0].append_events("scan", 6).values())
    append_version(replicas[0], "refunded", 2)
    stop_members(replicas)

    restore = [QUORLOG, "restore", "--archive", "archive", "--source", leader.data_directory]
    plan = json.loads(run_command(*restore, "--json").stdout)
    require(not plan["losses"], f"the plan lists {plan['losses']}")
    output = run_required(*restore, "--cluster-id", old_cluster.get_id(), "--end-offset", plan["end_offset"], "--supersede", "--data-dir", "restored")
    printed = re.search(r"from offset (\d+) on, so a copy of its lost events must start there", output)
    common_offset = printed[1] if printed else plan["end_offset"]
    new_cluster = set_voter_count(Cluster("recovery", create_archive_flags()), 3)
    for voter in new_cluster.voters:
        copy_directory("restored", voter.data_directory)
    new_cluster.start_until_ready()
    require(not new_cluster.creation_error, new_cluster.creation_error)

    start_members(replicas)
    wait_until(lambda: are_ready(replicas), "the superseded voters to be ready")
    Path("lost.jsonl").write_text(run_cli(old_cluster, "read", "--format", "jsonl", "--from", common_offset, "--cluster-id", old_cluster.get_id()))
    result = run_command(QUORLOG, "append", "--input-format", "jsonl", "--file", "lost.jsonl", "--cluster-id", new_cluster.get_id(), "--servers", new_cluster.servers)
    stored = read_log(new_cluster)
    missing_ids = [name for name in ["amended", *scan_ids, "refunded"] if name not in [event["request_id"] for event in stored] and f'"{name}"' not in result.stderr]
    versions = [event["data_text"] for event in stored if event.get("version")]
    expect(not missing_ids and versions in (["paid", "amended", "refunded"], ["paid", "cancelled"]),
           f"the import exited with {result.returncode} and printed {result.stderr!r}; the acknowledged {missing_ids} are neither stored nor listed, and the payment's versions are {versions}")
    return f"every acknowledged event is stored or listed, and the payment's versions are {versions}"


run_case(check_acknowledged_events_are_copied)
