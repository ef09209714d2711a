#!/usr/bin/env -S python3 -B
"""Steps: the bucket takes 3.5 s for each read of an object, which is longer than a client's read may wait.
Expected: the voters archive all the same."""
import time

from harness import Cluster, expect, list_warnings, poll_until, run_case
from lib_bucket import Bucket


def check_slow_bucket_is_used():
    bucket = Bucket()
    bucket.select_fault = lambda operation, key: time.sleep(3.5) if operation == "get" and "/objects/" in key else None
    cluster = Cluster(voter_flags=["--archive", bucket.location, "--archive-interval", "100ms"]).start_until_ready()
    cluster.voters[0].append_events("scan", 1)
    expect(poll_until(lambda: cluster.get_archive_end_offset() == 1, 40), f"nothing was archived within 40 s: {list_warnings(cluster.voters)}")
    return "the event was archived"


run_case(check_slow_bucket_is_used)
