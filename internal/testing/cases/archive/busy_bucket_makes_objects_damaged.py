#!/usr/bin/env -S python3 -B
"""Steps: for 8 s, the bucket answers 503 ServiceUnavailable to the reads of the newest object, which the voters check every 5 s. Then it does so for good,
until the object is written again, as a store does that has lost its contents.
Expected: during the first 8 s no voter calls the object damaged or writes it again. The lasting failure is repaired."""
import time

from harness import Cluster, expect, list_warnings, poll_until, require, run_case, wait_until
from lib_bucket import Bucket


def check_only_lasting_failure_is_damage():
    bucket = Bucket()
    cluster = Cluster(voter_flags=["--archive", bucket.location, "--archive-interval", "100ms"]).start_until_ready()
    cluster.voters[0].append_events("scan", 1)
    cluster.wait_until_archived(1)
    newest_key, start_index = bucket.list_log_objects()[-1], len(bucket.requests)

    def count_requests(operation):
        return sum(request[:2] == (operation, newest_key) for request in bucket.requests[start_index:])

    bucket.select_fault = lambda operation, key: (503, "ServiceUnavailable") if (operation, key) == ("get", newest_key) and not count_requests("put") else None
    wait_until(lambda: count_requests("get"), "a read of the object")
    deadline, warnings = time.monotonic() + 8, []
    while time.monotonic() < deadline:
        warnings += [warning for warning in list_warnings(cluster.voters) if "damaged" in warning]
        time.sleep(0.2)
    require(count_requests("get") >= 10, f"the voters read the object only {count_requests('get')} times")
    expect(not warnings and not count_requests("put"), f"the object was written {count_requests('put')} times, with the warnings {warnings[:1]}")
    expect(poll_until(lambda: count_requests("put"), 40), f"the lasting failure was not repaired: {list_warnings(cluster.voters)}")
    return "only the lasting failure counted as damage"


run_case(check_only_lasting_failure_is_damage)
