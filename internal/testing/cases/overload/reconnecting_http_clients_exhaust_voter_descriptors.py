#!/usr/bin/env -S python3 -B
"""Steps: the voters run with a descriptor limit of 1,024 and --threads 2, under about 3 MB/s of appends. 3,000 clients connect
to the HTTP port of each of two voters, and reconnect 100 ms after the voter closes their connection.
Expected: connections beyond the client limit of 512 are closed at once, so they never take the descriptors that the voter
reserves for itself. No voter exits, or fails to open a file. The control connects the same clients to the native port."""
import os
import time

from harness import HTTP_PORT, IS_CONTROL, NATIVE_PORT, Cluster, create_archive_flags, expect, poll_until, run_case, start_process
from lib_reports import Producer, expect_log, list_exits, wrap_executable

DESCRIPTOR_LIMIT = int(os.environ.get("DESCRIPTOR_LIMIT", 1024))
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 3000))
DURATION_SECONDS = 40


def check_voters_survive():
    # The small window makes the voters open files often, as a higher rate of appends would.
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--threads", "2"])
    gateway = cluster.add_member("gateway")
    for voter in cluster.voters:
        wrap_executable(voter, "prlimit", f"--nofile={DESCRIPTOR_LIMIT}")
    cluster.start_until_ready()
    producer, leader = Producer([gateway], size=4000, batch_size=40), cluster.find_leader()
    port, start_time = NATIVE_PORT if IS_CONTROL else HTTP_PORT, time.monotonic()
    for voter in [voter for voter in cluster.voters if voter is not leader][:2]:
        start_process("clients.log", "bin/connect_clients", f"{voter.ip}:{port}", CLIENT_COUNT, DURATION_SECONDS, 100)
    exits = poll_until(lambda: list_exits(cluster.voters), DURATION_SECONDS)
    expect(not exits, f"after {time.monotonic() - start_time:.0f} s, {exits}")
    failures = [line for voter in cluster.voters for line in voter.log_path.read_text().splitlines() if "too many open files" in line]
    expect(not failures, f"no voter exited, but {len(failures)} file operations failed, first {failures[:1]}")
    return f"no voter ran out of descriptors; the log has {expect_log(gateway, producer.stop(), 'afterwards')} events"


run_case(check_voters_survive, go_programs=["connect_clients"])
