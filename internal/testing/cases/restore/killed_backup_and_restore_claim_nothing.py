#!/usr/bin/env -S python3 -B
"""Steps: `backup` and `restore` are killed at each of their syncs in turn. So is a voter on a hard-linked copy, during `cluster fork`.
Expected: `verify` calls no partial output complete, a repeated restore or fork has every event, and the source keeps every byte."""
import hashlib
import itertools
import json
import os
import shutil
import signal
from pathlib import Path

from harness import QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, run_required, start_process, stop_members, wait_until
from lib_known import fork_copy, set_voter_count

EVENT_COUNT = 24


def hash_files(directory):
    return {path.relative_to(directory): hashlib.sha256(path.read_bytes()).digest() for path in Path(directory).rglob("*") if path.is_file()}


def build_tracer(sync_number):
    """strace counts the calls of each thread, so the kill comes at that call or a later one."""
    return ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:signal=KILL:when={sync_number}"]


def kill_at_each_sync(output, *arguments, check_output):
    """Return the number of kills."""
    for sync_number in itertools.count(1):
        shutil.rmtree(output, ignore_errors=True)
        is_killed = run_command(*build_tracer(sync_number), QUORLOG, *arguments).returncode != 0
        verification = run_command(QUORLOG, "verify", "--json", output)
        is_complete = verification.returncode == 0
        expect(is_killed or is_complete, f"after {arguments[0]}, verify printed {verification.stdout} {verification.stderr}")
        expect(not is_complete or json.loads(verification.stdout)["end_offset"] == EVENT_COUNT, f"after kill {sync_number}, verify printed {verification.stdout}")
        check_output(is_complete)
        if not is_killed:
            return sync_number - 1
        require(sync_number < 60, f"{arguments[0]} never succeeds")


def check_kills_lose_nothing():
    flags = [*create_archive_flags(), "--local-window", "8MiB", "--compression", "none"]
    cluster = set_voter_count(Cluster(voter_flags=flags), 1).start_until_ready()
    source = cluster.voters[0].data_directory
    cluster.voters[0].append_events("payment", EVENT_COUNT, b"x" * 100_000)
    stop_members(cluster.voters, signal.SIGTERM)
    hashes = hash_files(source)

    def check_backup(is_complete):
        expect(not is_complete or hashes.items() <= hash_files("backup").items(), "a backup that verifies lacks bytes")

    restore = ["restore", "--source", source, "--cluster-id", cluster.id, "--end-offset", EVENT_COUNT, "--data-dir", "restored"]

    def check_restore(is_complete):
        result = run_command(QUORLOG, *restore)
        expect(is_complete or result.returncode == 0, f"the repeated restore printed {result.stderr}")

    kill_counts = [kill_at_each_sync("backup", "backup", source, "--output", "backup", check_output=check_backup),
                   kill_at_each_sync("restored", *restore, check_output=check_restore)]
    require(all(kill_counts), f"strace killed the commands {kill_counts} times")
    for sync_number in range(1, 7):
        copy = set_voter_count(Cluster(f"copy-{sync_number}", flags), 1)
        voter, = copy.voters
        os.mkdir(copy.name)
        run_required("cp", "-al", source, voter.data_directory)
        voter.start_process()
        wait_until(voter.get_status, "the copy's status")
        tracer = start_process("strace.log", *build_tracer(sync_number), "-p", voter.process.pid)
        wait_until(lambda: "TracerPid:\t0" not in Path(f"/proc/{voter.process.pid}/status").read_text(), "strace to attach")
        copy.run_formation("fork", "--rehearsal", "--timeout", "1s")
        stop_members([voter])
        tracer.wait()
        voter.start_process()
        if wait_until(voter.get_status, "the restarted copy's status").get("fork"):
            fork_copy(copy)
        expect(voter.try_append(30, "later") == {EVENT_COUNT: "later"} and voter.get_status()["cluster_id"] != cluster.id, f"kill {sync_number} broke the fork")
        stop_members([voter])
    expect(hash_files(source) == hashes, "the source has changed")
    return f"backup and restore were killed {kill_counts} times"


run_case(check_kills_lose_nothing)
