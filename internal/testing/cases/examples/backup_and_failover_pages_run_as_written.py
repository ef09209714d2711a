#!/usr/bin/env -S python3 -B
"""Steps: every shell block of docs/backups.md and docs/failover.md runs unchanged, in order. The case only sets their variables, and starts and stops members.
Expected: each block has its documented result, the rehearsal leaves production running, and the failover keeps every acknowledged event."""
import json
import os
import re
import signal
from pathlib import Path

from harness import (Cluster, Server, create_archive_flags, expect, poll_until, run_case, start_members, start_process, stop_members,
                     stop_processes, wait_until)
from lib_known import copy_directory, set_voter_count
from lib_pages import add_quorlog_to_path, list_blocks, run_block


def run_backups_page(cluster, acknowledged):
    check_archive, back_up, stream, rehearse = list_blocks("backups.md")
    run_block(check_archive)
    verified, stopped = json.loads(Path("verified.json").read_text()), next(voter for voter in cluster.voters if voter is not cluster.find_leader())
    os.environ |= {"DATA": str(stopped.data_directory), "BACKUP": "backup", "CLUSTER_ID": verified["cluster_id"], "END_OFFSET": str(verified["end_offset"])}
    stop_members([stopped], signal.SIGTERM)
    run_block(back_up)
    run_block(stream)
    run_block('cp -a "$DATA" plain && quorlog verify plain', 3)
    stopped.start_process()
    rehearsal = start_process("rehearsal.log", "bash", "-e", "-c", rehearse, start_new_session=True)
    expect(poll_until(Server("127.0.0.1").is_ready, 40), f"the rehearsal is not ready: {Path('rehearsal.log').read_text()}")
    Server("127.0.0.1").expect_events(acknowledged, "in the rehearsal")
    manifest = Path("archive", Server("127.0.0.1").get_status()["cluster_id"], "manifest")
    expect(poll_until(manifest.exists, 10), "the rehearsal wrote no manifest")
    os.killpg(rehearsal.pid, signal.SIGTERM)
    stop_processes([rehearsal], signal.SIGTERM)


def run_failover_page(old_cluster, follower, acknowledged):
    plan, restore, verify, create, copy_lost_events, resume = list_blocks("failover.md")
    new_cluster = set_voter_count(Cluster("recovery", voter_flags=create_archive_flags()), 3)
    new_cluster.creates_automatically = False
    stop_members(old_cluster.members)
    os.environ |= {"FOLLOWER_DATA": str(follower.data_directory), "DATA": "restored", "NEW_VOTERS": new_cluster.servers, "OLD_VOTERS": old_cluster.servers}
    expect("rehearsal of" in run_block(plan, 2), "the plan does not list the rehearsal")
    advice = run_block(f"{plan.strip()} --cluster-id {old_cluster.id}", 2)
    os.environ |= {"OLD_ID": old_cluster.id, "END_OFFSET": re.search(r"--end-offset (\d+)", advice)[1]}
    unproven = re.search(r"other events from offset (\d+) on", run_block(restore))
    os.environ["COMMON_OFFSET"] = unproven[1] if unproven else os.environ["END_OFFSET"]
    for voter in new_cluster.voters:
        copy_directory("restored", voter.data_directory)
        run_block(f"DATA={voter.data_directory}\n{verify}")
    start_members(new_cluster.voters)
    os.environ["NEW_ID"] = run_block(f'{create}\necho "$NEW_ID"').strip()
    new_cluster.find_leader().expect_events(acknowledged, "after the failover")
    wait_until(lambda: any(Path("archive").glob("*/successors/*")), "the successor's record")
    stop_members(new_cluster.voters)
    start_members(old_cluster.voters)
    old_leader = old_cluster.find_leader()
    expect(not old_leader.try_append(1), "the superseded cluster acknowledged an append")
    wait_until(lambda: all(voter.is_ready() for voter in old_cluster.voters), "the old voters to be ready")
    new_cluster.start_until_ready()
    run_block(copy_lost_events)
    stop_members(new_cluster.voters)
    run_block(resume)
    expect(old_leader.try_append(10), "the resumed cluster acknowledges nothing")


def check_pages():
    add_quorlog_to_path()
    cluster = set_voter_count(Cluster(voter_flags=create_archive_flags("1s")), 3)
    follower = cluster.add_member("follower")
    acknowledged = cluster.start_until_ready().voters[0].append_events("first", 20)
    cluster.wait_until_archived(20)
    os.environ |= {"ARCHIVE": os.path.abspath("archive"), "VOTERS": cluster.servers}
    run_backups_page(cluster, acknowledged)
    acknowledged |= cluster.find_leader().append_events("second", 20)
    wait_until(lambda: any(b"second-19" in path.read_bytes() for path in follower.data_directory.glob("cache/*.cache")), "the follower's cache")
    run_failover_page(cluster, follower, acknowledged)
    return "both pages work as written"


run_case(check_pages)
