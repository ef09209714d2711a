"""Block-level clones of a cluster. A copy at other addresses never runs, so these run at the addresses of the stopped original."""
import os
import signal
from pathlib import Path

from harness import QUORLOG, Cluster, clone_directory, run_required, start_members, start_process, stop_members, wait_until


def create_clone(cluster, name="clone", voter_flags=()):
    """Return a cluster with images of the idle or stopped voters of cluster, at their addresses. No process starts."""
    clone = Cluster(name, voter_flags)
    for original, cloned in zip(cluster.voters, clone.voters):
        clone_directory(original.data_directory, cloned.data_directory)
        cloned.ip = original.ip
    return clone


def run_drill(cluster, event_count=20, transfer_count=0, voter_flags=()):
    """Stop cluster, let a clone append event_count events, and return that clone after it has stopped. The voters keep their markers."""
    stop_members(cluster.voters, signal.SIGTERM)
    clone = create_clone(cluster, voter_flags=voter_flags).start_until_ready()
    for _ in range(transfer_count):
        leader = clone.find_leader()
        stop_members([leader], signal.SIGTERM)
        start_members([leader])
        clone.voters[0].append_events(f"term-{leader.process.pid}", 1)
    clone.voters[0].append_events("drill", event_count)
    stop_members(clone.voters, signal.SIGTERM)
    return clone


def create_isolated_executable():
    """Return a script that runs quorlog in another network namespace."""
    holder = start_process("namespace.log", "unshare", "--net", "sleep", "600")
    wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), "the network namespace")
    run_required("nsenter", "--target", holder.pid, "--net", "ip", "link", "set", "lo", "up")
    path = Path("isolated-quorlog").resolve()
    path.write_text(f'#!/bin/sh\nexec nsenter --target {holder.pid} --net "{QUORLOG}" "$@"\n')
    path.chmod(0o755)
    return path
