#!/usr/bin/env -S python3 -B
"""Steps: the payments P-0 and P-1 are archived. The failover loses two more versions of each, and scans that share their commits with a worker's results.
The new cluster corrects P-0, and trims what was restored. The operator copies the lost events as docs/failover.md advises, twice.
Expected: P-1's versions and every scan are stored once. No lost version of P-0 follows the correction, and no result is stored without its cursor move.
CONTROL=1 leaves out the correction and the moves, so everything is stored."""
import json
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, are_ready, expect, require, run_case, run_command, start_members, wait_until
from lib_lost_events import fail_over, read_log, run_cli, start_old_cluster, suspend_uploads

SCAN_COUNT = 20


def append_version(cluster, key, expected_version, data):
    run_cli(cluster, "append", "--topic", "payments", "--key", key, "--expected-version", expected_version, "--cluster-id", cluster.get_id(), data)


def upload_scans_and_results(cluster):
    lines = []
    for index in range(SCAN_COUNT):
        move = {} if IS_CONTROL else {"move_cursor": f"worker:{index % 2}:{1 - index % 2}"}
        lines += [{"request_id": f"scan-{index}", "events": [{"data_text": "scan"}]}, {"request_id": f"result-{index}", "events": [{"data_text": "result"}] * 2, **move}]
    body = "".join(json.dumps(line) + "\n" for line in lines).encode()
    wait_until(lambda: cluster.voters[0].send_request("/v1/appends", body)[0] == 200 and len(read_log(cluster)) == 6 + 3 * SCAN_COUNT, "the scans and results to be stored")


def check_lost_events_are_stored_once():
    old_cluster = start_old_cluster()
    run_cli(old_cluster, "topics", "create", "payments", "--versioned")
    run_cli(old_cluster, "cursors", "set", "worker", 0)
    for key in ("P-0", "P-1"):
        append_version(old_cluster, key, 0, f"{key} paid")
    suspend_uploads(old_cluster)
    for key in ("P-0", "P-1"):
        append_version(old_cluster, key, 1, f"{key} amended")
        append_version(old_cluster, key, 2, f"{key} refunded")
    upload_scans_and_results(old_cluster)

    new_cluster = fail_over(old_cluster)
    require(len(read_log(new_cluster)) == 2, "the restored log does not end at offset 2")
    if not IS_CONTROL:
        append_version(new_cluster, "P-0", 1, "P-0 corrected")
    run_cli(new_cluster, "cursors", "delete", "worker")
    run_cli(new_cluster, "trim", "--before", 2)
    start_members(old_cluster.voters)
    wait_until(lambda: are_ready(old_cluster.voters), "the superseded voters to be ready")
    Path("lost.jsonl").write_text(run_cli(old_cluster, "read", "--format", "jsonl", "--from", 2, "--cluster-id", old_cluster.get_id()))

    expected = ["P-0 amended", "P-0 refunded"] if IS_CONTROL else ["P-0 corrected"]
    expected += ["P-1 amended", "P-1 refunded"] + (["scan", "result", "result"] if IS_CONTROL else ["scan"]) * SCAN_COUNT
    for _ in range(2):
        result = run_command(QUORLOG, "append", "--input-format", "jsonl", "--file", "lost.jsonl", "--cluster-id", new_cluster.get_id(), "--servers", new_cluster.servers)
        stored = [event["data_text"] for event in read_log(new_cluster)]
        expect(stored == expected, f"the new cluster has {stored}, expected {expected}: {result.stderr}")
        omitted_count = result.stderr.count("omitted the append")
        expect((result.returncode, omitted_count) == ((0, 0) if IS_CONTROL else (1, 2 + SCAN_COUNT)), f"the import exited with {result.returncode}: {result.stderr}")
    return f"{len(stored)} events are stored once, and {omitted_count} appends are listed as omitted"


run_case(check_lost_events_are_stored_once)
