#!/usr/bin/env -S python3 -B
"""Steps: one voter is down, and one has a stalled disk. A third is killed after it has received an event and before it has written it, and restarts with a healthy disk.
Expected: the event is acknowledged, because three healthy voters run.
Control: the third voter is not killed."""
import concurrent.futures
import time

from harness import IS_CONTROL, Cluster, expect, run_case, start_members, stop_members, wait_until
from lib_known import start_with_delay


def check_event_is_acknowledged():
    cluster = Cluster().start_until_ready()
    leader = cluster.find_leader()
    _, restarted, stalled, absent = [voter for voter in cluster.voters if voter is not leader]
    leader.append_events("before", 5)
    time.sleep(1)
    for voter, delay in ((restarted, "delay_enter=2000000"), (stalled, "delay_enter=120000000")):
        stop_members([voter])
        start_with_delay(voter, (voter.data_directory / "log").glob("*.seg"), "pwrite64", delay)
        wait_until(voter.is_ready, f"{voter.name} to be ready")
    stop_members([absent])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        receipt = executor.submit(leader.try_append, 20)
        time.sleep(1)
        if not IS_CONTROL:
            stop_members([restarted])
            start_members([restarted])
        expect(receipt.result(), f"no acknowledgement within 20 s; the leader warns {leader.get_status().get('warnings')}")
    return "the event was acknowledged"


run_case(check_event_is_acknowledged)
