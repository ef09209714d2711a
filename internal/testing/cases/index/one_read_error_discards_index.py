#!/usr/bin/env -S python3 -B
"""Steps: a cluster with an archive has removed its oldest events from the voters' disks, and the archive then becomes unavailable. One read of an
intact run of the leader's request ID index fails once, during a lookup. The next read would succeed. ERROR selects the code (default ENOMEM; EIO gives the same).
Expected: the index is not damaged, so the voter keeps it, and is ready 20 s later.
Control: no read fails. It needs strace."""
import os
import time

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, run_case, start_process, wait_until
from lib_design import append_random_events, get_local_start_offset


def fail_one_index_read(leader, gateway, request_id):
    """Make the first read of a run fail in each of the leader's threads, for the duration of one lookup."""
    paths = [part for path in leader.data_directory.glob("index/*.run") for part in ("-P", path)]
    require(paths, f"the index of {leader.name} has no run")
    injection = [] if IS_CONTROL else ["-e", f"inject=pread64:error={os.environ.get('ERROR', 'ENOMEM')}:when=1"]
    tracer = start_process("strace.log", "strace", "-f", "-qq", "-p", leader.process.pid, *paths, "-e", "trace=pread64", *injection)
    time.sleep(0.5)
    gateway.send_request(f"/v1/requests/{request_id}")
    tracer.terminate()
    tracer.wait()


def check_index_survives():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"])
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("small", 5000)  # A voter whose index lacks fewer than 4,097 batches counts as current.
    append_random_events(gateway, "large", 12, 250 << 10)
    wait_until(lambda: all(get_local_start_offset(voter) > 5000 for voter in cluster.voters), "the voters to remove events")
    os.rename("archive", "archive-unmounted")
    leader = cluster.find_leader()
    fail_one_index_read(leader, gateway, "small-7")
    time.sleep(20)
    failed_read_count = open("strace.log").read().count("INJECTED")
    expect(leader.is_ready(), f"20 s after {failed_read_count} failed read, {leader.name} is not ready; it has {len(list(leader.data_directory.glob('index/*.run')))} "
           f"runs, and logged: {[line for line in leader.log_path.read_text().splitlines() if 'rebuilding' in line][:1]}")
    return "the voter kept its index"


run_case(check_index_survives)
