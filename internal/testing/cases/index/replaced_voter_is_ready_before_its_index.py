#!/usr/bin/env -S python3 -B
"""Steps: as in docs/operations.md, the disks of four voters are replaced one at a time, and the leader is then stopped for its turn. Each step waits for /readyz and for a status without warnings.
CONTROL=1 also waits until the voter's request ID index has been written.
Expected: appends continue after a normal failover. A voter that cannot lead because its index is far behind is not ready, or warns."""
import os
import shutil
import signal
import subprocess
import time

from harness import IS_CONTROL, Cluster, expect, require, run_case, run_command, stop_members, wait_until

COUNT = int(os.environ.get("COUNT", 3_000_000))


def measure_index_bytes(voter):
    return sum(map(int, run_command("find", voter.data_directory / "index", "-name", "*.run", "-printf", "%s ").stdout.split()))


def check():
    cluster = Cluster(voter_flags=["--memory-limit", "512MiB", "--index-memory", os.environ.get("INDEX_MEMORY", "1MiB")])
    leader = cluster.start_until_ready().find_leader()
    require(subprocess.run(["bin/tiny_appends", leader.address, str(COUNT)]).returncode == 0, "the load failed")
    replaced = [voter for voter in cluster.voters if voter is not leader]
    for voter in replaced:
        stop_members([voter], signal.SIGTERM)
        shutil.rmtree(voter.data_directory)
        voter.start_process()
        wait_until(lambda: voter.is_ready() and (status := voter.get_status())["end_offset"] >= COUNT and not status.get("warnings"), voter.name)
        print(f"{voter.name} is ready without a warning; its index has {measure_index_bytes(voter) * 100 // int(20.5 * COUNT)}% of the IDs", flush=True)
        if IS_CONTROL:
            wait_until(lambda: measure_index_bytes(voter) >= 20 * COUNT, "the index")
            time.sleep(3)
    start_time = time.time()
    stop_members([leader], signal.SIGTERM)
    stop_time = time.time()
    time.sleep(0.5)
    print([{name: voter.get_status().get(name) for name in ("state", "leader", "ready", "warnings")} for voter in replaced])
    require(replaced[0].try_append(200), "no append succeeds")
    summary = f"the leader took {stop_time - start_time:.1f} s to stop, and the next append was acknowledged {time.time() - stop_time:.1f} s later"
    expect(time.time() - stop_time < 3, summary)
    return summary


run_case(check, go_programs=["tiny_appends"])
