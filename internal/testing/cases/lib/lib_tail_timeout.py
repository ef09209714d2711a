"""Checks that a key tail with a given --timeout outlasts a pause of three voters."""
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, poll_until, signal_members, start_process, wait_until
from lib_kafka import create_cluster
from lib_reads import append_lines


def check_tail(timeout: str):
    cluster = create_cluster(1, 1).start_until_ready()
    append_lines(cluster.gateways[0], [("first", [{"key_text": "parcel", "data_text": "first"}])])
    tail = start_process("tail.log", QUORLOG, "tail", "--servers", cluster.servers, "--timeout", timeout, "--from", 0, "--key", "parcel")
    wait_until(lambda: "first" in Path("tail.log").read_text(), "the first event")
    # With another reader on the gateway, the tail exits within 30 s instead of 70 s.
    start_process("other.log", "curl", "-sN", f"http://{cluster.gateways[0].ip}:7401/v1/tail?from=0")
    time.sleep(2)
    leader = cluster.find_leader()
    signal_members([leader, *[voter for voter in cluster.voters if voter is not leader][:2]], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    expect(not poll_until(lambda: tail.poll() is not None, 30), f"tail exited with {tail.poll()}: {Path('tail.log').read_text()}")
    return "tail outlasted the outage"
