#!/usr/bin/env -S python3 -B
"""Steps: a cluster with an archive takes appends throughout. One bit flips in the largest run of a replica's request ID index, which only a leader
or a merge would read. Another replica loses its disk, and is started again behind a link of 48 Mbit/s, so that a copy of that run takes over 10 s,
as a run of gigabytes does on a fast link. The other three voters are healthy.
Expected: the empty voter recovers by itself, from another source if necessary, within 120 s.
Control: no bit flips."""
import itertools
import re
import shutil
import threading
import time

from harness import IS_CONTROL, NO_CHECKPOINT_FLAGS, Cluster, create_archive_flags, expect, poll_until, run_case, run_required, stop_members, wait_until

CHUNK_COUNT, STEADY_RATE, MIN_RUN_BYTES = 5000, 25_000, 50 << 20


class Producer(threading.Thread):
    """Appends small events to server, at up to `rate` a second."""

    def __init__(self, server):
        super().__init__(daemon=True)
        self.server, self.rate = server, 1_000_000

    def run(self):
        for start in itertools.count(0, CHUNK_COUNT):
            end_time = time.monotonic() + CHUNK_COUNT / self.rate
            self.server.send_request("/v1/appends", "\n".join('{"request_id":"scan/%d","events":[{"data_text":"x"}]}' % number for number in range(start, start + CHUNK_COUNT)).encode())
            time.sleep(max(0, end_time - time.monotonic()))


def find_large_run(voter):
    """Return a run of at least MIN_RUN_BYTES that is complete, or None."""
    try:
        return next((path for path in voter.data_directory.glob("index/*.run") if path.stat().st_size >= MIN_RUN_BYTES and path.stat().st_mtime < time.time() - 3), None)
    except FileNotFoundError:
        return None


def limit_inbound_rate(member, rate):
    run_required("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    run_required("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:10", "htb", "rate", rate, "quantum", "65536")
    run_required("tc", "filter", "add", "dev", "lo", "parent", "1:", "protocol", "ip", "u32", "match", "ip", "dst", f"{member.ip}/32", "flowid", "1:10")


def check_voter_recovers():
    cluster = Cluster(voter_flags=[*create_archive_flags("1s"), "--local-window", "24MiB", "--tail-size", "4MiB", "--memory-limit", "1GiB", *NO_CHECKPOINT_FLAGS]).start_until_ready()
    producer = Producer(cluster.find_leader())
    producer.start()
    wait_until(lambda: all(map(find_large_run, cluster.voters)), f"a run of {MIN_RUN_BYTES} bytes on each voter", 300)
    producer.rate, leader = STEADY_RATE, cluster.find_leader()
    source, *_, replaced = [voter for voter in cluster.voters if voter is not leader]  # A copy starts at the first replica by name.
    if not IS_CONTROL:
        with open(find_large_run(source), "r+b") as run:
            run.seek(MIN_RUN_BYTES // 2)
            value = run.read(1)[0]
            run.seek(MIN_RUN_BYTES // 2)
            run.write(bytes([value ^ 1]))
    stop_members([replaced])
    shutil.rmtree(replaced.data_directory)
    limit_inbound_rate(replaced, "48mbit")
    replaced.start_process()
    start_time = time.monotonic()
    is_ready = poll_until(replaced.is_ready, 120)
    failures = re.findall(r'cannot copy a checkpoint.* source=(\S+) error="(.*)"', replaced.log_path.read_text())
    expect(is_ready, f"{replaced.name} is not ready after 120 s; its copies failed at {[name for name, _ in failures]}, last with {failures[-1:]}; "
           f"{source.name} warns: {source.get_status().get('warnings')}")
    return f"{replaced.name} was ready after {time.monotonic() - start_time:.0f} s and {len(failures)} failed copies"


run_case(check_voter_recovers)
