#!/usr/bin/env -S python3 -B
"""Steps: a cluster with --archive-interval 1s gets five appends a second. Its bucket takes 4 s for every eighth write of the manifest. No other cluster exists.
The log is trimmed, and the grace period of 1 s ends. With CONTROL=1 no write is slow.
Expected (docs/trim.md: a leader "deletes nothing while another cluster writes" the manifest): the trimmed objects are deleted, and no warning names a copy."""
import itertools
import threading
import time

from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, run_case, wait_until
from lib_bucket import Bucket
from lib_kafka import run_cli
from lib_trim import trim_log

SLOW_WRITE_PERIOD, SLOW_WRITE_SECONDS = 8, 4


def check_trimmed_objects_are_deleted():
    bucket, write_numbers, slow_write_numbers = Bucket(), itertools.count(1), []
    cluster = Cluster(voter_flags=["--archive", bucket.location, "--archive-interval", "1s"]).start_until_ready()

    def delay_manifest_write(operation, key):
        if operation == "put" and key.endswith("/manifest") and (number := next(write_numbers)) % SLOW_WRITE_PERIOD == 0:
            time.sleep(0 if IS_CONTROL else SLOW_WRITE_SECONDS)
            slow_write_numbers.append(number)

    def append_scans():
        while True:
            cluster.voters[0].try_append(5)
            time.sleep(0.2)

    bucket.select_fault = delay_manifest_write
    threading.Thread(target=append_scans, daemon=True).start()
    wait_until(lambda: len(slow_write_numbers) >= 5 and len(bucket.list_log_objects()) >= 3, "five slow writes and three objects")
    first_key = bucket.list_log_objects()[0]
    run_cli(cluster, "config", "set", "trim-grace-period", "1s")
    trim_log(cluster, cluster.get_archive_end_offset())
    is_deleted = poll_until(lambda: first_key not in bucket.objects, 40)
    expect(is_deleted, f"40 s after the trim, the bucket has its first object; warnings: {list_warnings(cluster.voters)}")
    return "the trimmed objects are deleted"


run_case(check_trimmed_objects_are_deleted)
