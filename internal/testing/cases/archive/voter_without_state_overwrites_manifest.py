#!/usr/bin/env -S python3 -B
"""Steps: a restored cluster with a versioned topic is trimmed. The files of key versions are then damaged on all running voters,
which discard their replicated state. With CONTROL, no file is damaged.
Expected: the archive's manifest keeps its checkpoint, the voters take their state from it, and the keys keep their versions."""
import json
import os
from pathlib import Path

from harness import IS_CONTROL, SETUP_TIMEOUT_SECONDS, Cluster, create_archive_flags, expect, list_warnings, poll_until, require, run_case, stop_members, wait_until
from lib_kafka import run_cli
from lib_trim import append_large_events, trim_log

KEY_COUNT, LARGE_EVENT_COUNT = 100, 30


def check_recovery():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]).start_until_ready()
    voter = cluster.voters[0]
    run_cli(cluster, "topics", "create", "payments", "--versioned")
    run_cli(cluster, "config", "set", "version-table-kib", 1)
    run_cli(cluster, "config", "set", "trim-grace-period", "1s")
    run_cli(cluster, "append", "--topic", "payments", "--key-field", "key", "--expected-version", 0, "--timeout", "120s",
            input="".join(json.dumps({"key": f"P-{index}"}) + "\n" for index in range(KEY_COUNT)))
    cluster.wait_until_archived(KEY_COUNT)
    stop_members(cluster.members)
    require(not (error := cluster.restore_voters("--supersede")), error)
    cluster.start_until_ready()
    append_large_events(voter, "large", LARGE_EVENT_COUNT)
    trim_log(cluster, KEY_COUNT + LARGE_EVENT_COUNT - 1)

    def read_manifest():
        path = Path("archive", cluster.get_id(), "manifest")
        return json.loads(path.read_text().splitlines()[0]) if path.exists() else {}
    wait_until(lambda: read_manifest().get("expired"), "the end of the trim's grace period")
    wait_until(lambda: read_manifest().get("checkpoint", {}).get("end_offset") == KEY_COUNT + LARGE_EVENT_COUNT, "a checkpoint after the trim")
    wait_until(lambda: all(peer.get_status().get("archive", {}).get("local_start_offset") and list(peer.data_directory.glob("versions-" + "?" * 16))
                           for peer in cluster.voters), "files of key versions, and the removal of the first segments")
    cluster_id = cluster.get_id()
    for path in [] if IS_CONTROL else [path for peer in cluster.voters for path in peer.data_directory.glob("versions-" + "?" * 16)]:
        with open(path, "r+b") as file:
            file.write(os.urandom(8))
    wait_until(lambda: IS_CONTROL or any("rebuilding the replicated state" in peer.log_path.read_text() for peer in cluster.voters), "the damage to be found")

    def has_version():
        return voter.send_request(f"/v1/events?topic=payments&key=P-0&expected_version=1&cluster_id={cluster_id}", b"refunded", {"Idempotency-Key": "refund"})[0] in (200, 201)
    expect(poll_until(has_version, SETUP_TIMEOUT_SECONDS), f"no append is stored, and the manifest has the checkpoint {read_manifest().get('checkpoint')}")
    expect(not (paths := list(Path("archive", cluster.get_id()).glob("objects/*/000000001-*"))), f"a voter started a second catalog: {paths}")
    expect(poll_until(lambda: not list_warnings(cluster.voters), SETUP_TIMEOUT_SECONDS), f"the voters warn: {list_warnings(cluster.voters)}")
    return "the voters took their state from the archive"


run_case(check_recovery)
