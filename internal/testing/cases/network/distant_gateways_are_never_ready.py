#!/usr/bin/env -S python3 -B
"""Steps: three gateways are beside the voters, and two are in another region, with a steady round trip of 140 ms (60 ms in the control).
Each region is a --zone, except in the variant without_zones.
That region's HAProxy has those two as its servers, and checks /readyz, as docs/operations.md advises.
Expected: appends through that HAProxy succeed, as they do directly through its gateways."""
import time

from harness import IS_CONTROL, VARIANT, are_ready, expect, require, run_case, start_members, wait_until
from lib_balancer import Producers, start_haproxy
from lib_delay import delay_connections
from lib_kafka import create_cluster

VARIANTS = ("with_zones", "without_zones")
ROUND_TRIP_SECONDS = 0.06 if IS_CONTROL else 0.14


def check_distant_region_appends():
    cluster = create_cluster(5)
    distant_gateways = cluster.gateways[3:]
    for member in [] if VARIANT == "without_zones" else cluster.members:
        member.flags += ["--zone", "distant" if member in distant_gateways else "central"]
    for gateway in distant_gateways:
        delay_connections(gateway, cluster.voters, ROUND_TRIP_SECONDS / 2)
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters to be ready")  # A refused connection would end a proxy of lib_delay.
    start_members(cluster.gateways[:3])
    start_members(distant_gateways)
    wait_until(lambda: all(gateway.get_status().get("has_quorum") for gateway in cluster.gateways), "all gateways to know the leader")
    proxy = start_haproxy(distant_gateways)
    proxied, direct = Producers(proxy, 2), Producers(distant_gateways[0], 2)
    time.sleep(20)  # A verdict takes about 4 s, and HAProxy a further 6 s.
    require(not direct.stop_and_count_failures(), "a direct append failed")
    failures = proxied.stop_and_count_failures()
    summary = (f"{failures.total()} of {len(proxied.status_codes)} appends through HAProxy failed {dict(failures)}, and 0 of {len(direct.status_codes)} "
               f"direct ones (longest {direct.max_seconds:.2f} s); /readyz answers {distant_gateways[0].send_request('/readyz')}")
    expect(not failures, summary)
    return summary


run_case(check_distant_region_appends)
