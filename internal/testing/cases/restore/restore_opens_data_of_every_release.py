#!/usr/bin/env -S python3 -B
"""Steps: each release runs with a follower, an archive and a small local window, and is killed under load. This release restores from the archive with a voter,
with that voter's backup, and with the follower. It then runs the result, forks it, and restores the fork.
Expected: every acknowledged event, or each one that the follower has served, keeps its offset and bytes in each generation."""
import json
import os
import shutil
import signal

from harness import QUORLOG, Cluster, create_archive_flags, expect, require_restore, run_case, run_required, start_process, stop_members, stop_processes, wait_until
from lib_known import copy_directory, fork_copy, set_voter_count

RELEASES = ["f52c558", "698a258", "781a785"]


def read_log(executable, member, event_count):
    lines = run_required(executable, "read", "--servers", member.address, "--limit", event_count, "--format", "jsonl").splitlines()
    return [(event["offset"], event["request_id"], event.get("data"), event.get("data_base64")) for event in map(json.loads, lines)]


def check_release(release):
    shutil.rmtree("archive", ignore_errors=True)
    flags, executable = [*create_archive_flags(), "--local-window", "1MiB"], os.path.abspath(f"bin/quorlog-{release}")
    old = set_voter_count(Cluster(release, flags), 3)
    follower = old.add_member("follower")
    for member in old.members:
        member.executable = executable
    follower.start_process = lambda: follower.start_with_flags("--role", "follower", "--name", "follower", "--listen", follower.address, "--join", old.servers,
                                                               "--data-dir", follower.data_directory)
    leader = old.start_until_ready().find_leader()
    bench = start_process("bench.log", executable, "bench", "--servers", old.servers, "--rate", 1000, "--duration", "120s", "--readers", 0, "--producers", 10)
    wait_until(lambda: leader.get_status().get("archive", {}).get("local_start_offset"), "the removal of a segment")
    expected = read_log(executable, follower, follower.get_status()["end_offset"])
    wait_until(lambda: follower.get_status()["end_offset"] > len(expected) + 1000, "more events")
    stop_members(old.members)
    stop_processes([bench])

    run_required(QUORLOG, "backup", leader.data_directory, "--output", f"backup-{release}")
    for index, source in enumerate([leader.data_directory, f"backup-{release}", follower.data_directory]):
        plan = json.loads(require_restore("--json", "--archive", "archive", "--source", source, "--supersede", "--attest-stopped", "--accept-loss", "--data-dir", f"output-{release}-{index}"))
        expect(plan["end_offset"] == max(summary["end_offset"] for summary in plan["sources"]) > len(expected), f"with {source}, restore printed {plan}")

    restored, fork, last = (set_voter_count(Cluster(f"{role}-{release}", flags), 1) for role in ("restored", "fork", "last"))
    copy_directory(f"output-{release}-2", restored.voters[0].data_directory)
    receipts = restored.start_until_ready().voters[0].append_events("restored", 3)
    stop_members(restored.voters)
    copy_directory(restored.voters[0].data_directory, fork.voters[0].data_directory)
    receipts |= fork_copy(fork).voters[0].append_events("fork", 3)
    stop_members(fork.voters, signal.SIGTERM)
    require_restore("--archive", "archive", "--cluster-id", fork.id, "--data-dir", last.voters[0].data_directory)
    stored = read_log(QUORLOG, last.start_until_ready().voters[0], max(receipts) + 1)
    stop_members(last.voters)
    expect(stored[:len(expected)] == expected and {event[0]: event[1] for event in stored[min(receipts):]} == receipts, f"the restored fork of {release} has other events")
    return len(stored)


run_case(lambda: f"the logs have {[check_release(release) for release in RELEASES]} events", revisions=RELEASES)
