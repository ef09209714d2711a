#!/usr/bin/env -S python3 -B
"""Steps: for 75 s, one voter at a time is stopped, and its directory is mixed with an earlier copy of itself: the copy is laid
over it, or some of log, index, logstate and the state files are replaced or deleted, or single files are. Half of the rounds also
count as a reboot. The voter is then made the leader. SEED selects the rounds; a multiple of 3 runs without an archive.
Expected: it becomes ready, knows every request ID and cursor, and serves every acknowledged event."""
import os
import random
import shutil
import signal
import time
from pathlib import Path

from harness import Cluster, create_archive_flags, expect, poll_until, require, run_case, run_required, stop_members, wait_until
from lib_reports import append_all, expect_duplicates, expect_log, list_exits, run_cli, transfer_leadership

SEED, EVENT_BYTES = int(os.environ.get("SEED", 1)), 2000
generator = random.Random(SEED)


def mix_directories(current, backup):
    """Return a description of the change to current."""
    mode = generator.choice(["overlay", "replace", "replace", "delete", "files"])
    if mode == "overlay":
        run_required("cp", "-a", f"{backup}/.", current)
        return mode
    if mode == "files":
        paths = sorted({path.relative_to(root) for root in (current, backup) for path in root.rglob("*") if path.is_file()})
        paths = [path for path in paths if generator.random() < 0.25]
    else:
        paths = generator.sample(["log", "index", "logstate", "state-1", "state-2"], generator.choice([1, 1, 2, 3]))
    for path in paths:
        run_required("rm", "-rf", current / path)
        if mode != "delete" and (backup / path).exists():
            (current / path).parent.mkdir(exist_ok=True)
            run_required("cp", "-a", backup / path, current / path)
    return f"{mode} {list(map(str, paths))}"


def check_mixed_directories():
    cluster = Cluster(voter_flags=["--tail-size", "1MiB", *([*create_archive_flags(), "--local-window", "2MiB"] if SEED % 3 else [])])
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    acknowledged, cursors, backup = append_all(gateway, 1500, EVENT_BYTES, batch_size=20), {}, Path("backup").resolve()
    end_time, round_count = time.monotonic() + 75, 0
    while time.monotonic() < end_time:
        round_count, voter = round_count + 1, generator.choice(cluster.voters)
        stop_members([voter], generator.choice([signal.SIGTERM, signal.SIGKILL]))
        shutil.rmtree(backup, ignore_errors=True)
        run_required("cp", "-a", voter.data_directory, backup)
        voter.start_process()
        wait_until(voter.is_ready, f"{voter.name} to be ready")
        acknowledged |= append_all(gateway, generator.choice([40, 600, 2500]), EVENT_BYTES, batch_size=20)
        for name in (f"round-{round_count}", "billing"):
            cursors[name] = len(acknowledged)
            require(run_cli(cluster, "cursors", "set", name, cursors[name]).returncode == 0, "cursors set failed")
        time.sleep(generator.choice([0, 1.5]))
        stop_members([voter], generator.choice([signal.SIGTERM, signal.SIGKILL]))
        context = f"in round {round_count}, after {mix_directories(voter.data_directory, backup)} on {voter.name}"
        if generator.random() < 0.5:
            voter.replace_runtime_directory()
        voter.start_process()
        expect(poll_until(voter.is_ready, 25), f"{context}, it is not ready: {list_exits([voter]) or voter.get_status()}")
        expect(transfer_leadership(cluster, voter), f"{context}, it cannot lead")
        expect_duplicates(voter, acknowledged, EVENT_BYTES, context)
        stored = {cursor["name"]: cursor["next_offset"] for cursor in poll_until(lambda: voter.get_json("/v1/cursors"), 10)["cursors"]}
        expect(stored == cursors, f"{context}, the cursors are {stored}, expected {cursors}")
        expect_log(voter, acknowledged, context)
    return f"{round_count} rounds, {len(acknowledged)} events"


run_case(check_mixed_directories)
