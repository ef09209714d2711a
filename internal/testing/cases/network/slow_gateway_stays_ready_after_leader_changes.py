#!/usr/bin/env -S python3 -B
"""Steps: all members have one --zone. The round trip of one of four gateways rises from 0 to 200 ms, and it fails /readyz. Leadership then moves every 2 s,
as in a rolling restart, until the verdict has expired. The delay stays.
Expected (docs/failure-detection.md, "Slow gateways"): the gateway has not recovered, so it fails /readyz again under the last leader. With CONTROL=1 the leader stays."""
import itertools

from harness import IS_CONTROL, expect, poll_until, run_case, wait_until
from lib_delay import delay_connections, delay_enabled
from lib_kafka import create_cluster

ROUND_TRIP_SECONDS = 0.2


def check_gateway_stays_unready():
    cluster = create_cluster(4)
    slow = cluster.gateways[0]
    for member in cluster.members:
        member.flags += ["--zone", "central"]
    delay_enabled.clear()
    delay_connections(slow, cluster.voters, ROUND_TRIP_SECONDS / 2)
    for voter in cluster.voters:
        voter.start_process()
    cluster.find_leader()
    for gateway in cluster.gateways:
        gateway.start_process()
    wait_until(lambda: all(gateway.is_ready() for gateway in cluster.gateways), "the gateways to be ready")
    poll_until(lambda: not slow.is_ready(), 4)  # The leader probes once a second.
    delay_enabled.set()
    wait_until(lambda: not slow.is_ready(), "the delayed gateway to fail /readyz")
    first = cluster.find_leader()
    successors = itertools.cycle([voter for voter in cluster.voters if voter is not first])

    def transfer_and_check_readiness():
        cluster.transfer_leadership(next(successors))
        return poll_until(slow.is_ready, 2)
    if not IS_CONTROL:
        wait_until(transfer_and_check_readiness, "the verdict to expire")
    expect(poll_until(lambda: "much slower" in str(slow.get_status().get("warnings")) and not slow.is_ready(), 25),
           "25 s after the last change of leader, the gateway with a round trip of 200 ms passes /readyz")
    return "the gateway fails /readyz"


run_case(check_gateway_stays_unready)
