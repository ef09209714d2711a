#!/usr/bin/env -S python3 -B
"""Steps: all hosts use an MTU of 9000. The leader's link starts to drop packets above 1500 bytes without an ICMP message, as a switch
port without jumbo frames does. The four other voters and the gateways reach each other normally. Eight producers append events
of 1,000 bytes, one through each gateway. With CONTROL=1, the link of a voter that does not lead has that fault.
Expected: appends stop for under 6 s. Four healthy voters are a majority, a leader that loses far more packets than the others
hands over after about 2.5 s, and a commit stall is detected after 3 s."""
import os
import threading
import time

from harness import IS_CONTROL, Cluster, drop_packets, expect, run_case, run_required

MAX_GAP_SECONDS, MEASURED_SECONDS = 6, 40


def check_appends_resume():
    run_required("ip", "link", "set", "lo", "mtu", "9000")
    cluster = Cluster()
    gateways = [cluster.add_member("gateway", f"gateway-{number}") for number in range(8)]
    cluster.start_until_ready()
    receipt_times = []

    def run_producer(gateway):
        while True:
            if gateway.try_append(0, data=os.urandom(1000)):
                receipt_times.append(time.monotonic())
            else:
                time.sleep(0.2)

    for gateway in gateways:
        threading.Thread(target=run_producer, args=[gateway], daemon=True).start()
    time.sleep(2)
    leader = cluster.find_leader()
    faulty = next(voter for voter in cluster.voters if voter is not leader) if IS_CONTROL else leader
    # 127.0.0.1 is the address of this script, which must still get the status.
    drop_packets(f"ip saddr {faulty.ip} ip daddr != 127.0.0.1 meta length > 1500", f"ip daddr {faulty.ip} meta length > 1500")
    start_time, statuses = time.monotonic(), []
    for _ in range(MEASURED_SECONDS):
        time.sleep(1)
        statuses.append(leader.get_status())
    times = [start_time, *(receipt_time for receipt_time in receipt_times if receipt_time > start_time), time.monotonic()]
    gap_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
    blockers = next((status["commit_blockers"] for status in statuses if status.get("commit_blockers")), [])
    expect(gap_seconds < MAX_GAP_SECONDS, f"no append was acknowledged for {gap_seconds:.1f} s of {MEASURED_SECONDS} s; {leader.name} is now "
                                          f"{statuses[-1].get('state')} in term {statuses[-1].get('term')}; its commit_blockers were {blockers}")
    return f"the longest gap between receipts was {gap_seconds:.1f} s"


run_case(check_appends_resume)
