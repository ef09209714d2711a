#!/usr/bin/env -S python3 -B
"""Steps: under load, all voters are killed while the archive lags. One follower was down for a while and has a hole, and the other is killed too.
The operator restores from the archive alone, with the first follower, and with both.
Expected: the archive alone needs --accept-loss, because its manifest shows later commits. With both followers, the restored cluster
has, byte for byte, every event that a follower's cache had."""
import json
import signal
import time

from harness import (QUORLOG, Cluster, create_archive_flags, expect, require, require_restore, run_case, run_required, run_restore, start_process,
                     stop_members, wait_until)
from lib_known import copy_directory, set_voter_count


def get_end_offset(member):
    return member.get_status().get("end_offset", 0)


def read_log(member, event_count):
    lines = run_required(QUORLOG, "read", "--servers", member.address, "--limit", event_count, "--format", "jsonl").splitlines()
    return [(event["offset"], event["request_id"], event["timestamp"], event.get("data")) for event in map(json.loads, lines)]


def check_followers_extend_archive():
    cluster = set_voter_count(Cluster(voter_flags=create_archive_flags("2s")), 3)
    interrupted, steady = cluster.add_member("follower", "interrupted"), cluster.add_member("follower", "steady")
    leader = cluster.start_until_ready().find_leader()
    start_process("bench.log", QUORLOG, "bench", "--servers", leader.address, "--rate", 2000, "--duration", "120s", "--readers", 0, "--producers", 20)
    cluster.wait_until_archived(1000)
    # Later objects fail, while the leader still updates the manifest.
    run_required("mount", "--bind", "-o", "ro", f"archive/{cluster.id}/objects", f"archive/{cluster.id}/objects")
    stop_members([interrupted])
    time.sleep(3)
    interrupted.start_process()
    wait_until(interrupted.is_ready, "the restarted follower")
    target_offset = get_end_offset(leader) + 4000
    wait_until(lambda: get_end_offset(interrupted) > target_offset, "more events")
    stop_members(cluster.voters)
    time.sleep(1)
    served_count = get_end_offset(steady)
    stop_members([interrupted, steady])
    run_required("umount", f"archive/{cluster.id}/objects")

    alone = run_restore("--archive", "archive", "--data-dir", "restored", "--supersede")
    expect(alone.returncode == 2 and "the committed log had reached offset" in alone.stderr, f"from the archive alone, restore exited with {alone.returncode}: {alone.stderr}")
    flags = ["--json", "--archive", "archive", "--source", interrupted.data_directory, "--data-dir", "restored"]
    partial = run_restore(*flags)
    expect(partial.returncode == 2 and "interrupted continues at offset" in partial.stderr, f"beside a hole, restore exited with {partial.returncode}: {partial.stderr}")
    result = json.loads(require_restore(*flags, "--source", steady.data_directory, "--supersede", "--accept-loss"))
    cached_count = max(source["end_offset"] for source in result["sources"])
    require("the cache skips batches" not in steady.log_path.read_text() or result["end_offset"] == cached_count, "the disk was too slow for the steady follower")
    expect(result["end_offset"] == cached_count >= served_count, f"the follower served {served_count} events, and restore printed {result}")

    restored = set_voter_count(Cluster("recovery", voter_flags=create_archive_flags()), 3)
    for voter in restored.voters:
        copy_directory("restored", voter.data_directory)
    restored_log = read_log(restored.start_until_ready().find_leader(), cached_count)
    stop_members(restored.voters, signal.SIGTERM)
    expect(restored_log == read_log(cluster.start_until_ready().find_leader(), cached_count), "the restored log differs from the original")
    return f"the archive had {json.loads(alone.stdout)['end_offset']} events, the restored log {len(restored_log)}, and the old voters {get_end_offset(cluster.find_leader())}"


run_case(check_followers_extend_archive)
