#!/usr/bin/env -S python3 -B
"""Steps: the voters know each other by host name, and resolv.conf is that of a pod. The name server stops answering, and no address changes.
Three voters, which have their host names in --listen too, are killed and restarted, without a reboot.
Expected: an append is acknowledged within 20 s, because each voter has stored the others' addresses. CONTROL=1 makes the name server answer SERVFAIL instead."""
import time

from harness import IS_CONTROL, Cluster, NameServer, drop_packets, expect, list_warnings, run_case, start_members, stop_members


def check_voters_rejoin():
    cluster = Cluster(domain="members.quorlog.svc")
    name_server = NameServer(cluster)
    with open("resolv.conf", "a") as file:
        file.write("search quorlog.svc.cluster.local svc.cluster.local cluster.local\noptions ndots:5\n")
    for voter in cluster.voters[:3]:
        voter.flags = ["--listen", voter.address]
    cluster.start_until_ready().find_leader().append_events("before", 3)
    time.sleep(2)
    if IS_CONTROL:
        name_server.is_failing = True
    else:
        drop_packets("udp dport 53")
    stop_members(cluster.voters[:3])
    start_members(cluster.voters[:3])
    start_time = time.monotonic()
    is_acknowledged = cluster.voters[4].try_append(20)
    expect(is_acknowledged, f"no append within 20 s; {list_warnings(cluster.voters[:1])}")
    return f"an append was acknowledged after {time.monotonic() - start_time:.0f} s"


run_case(check_voters_rejoin)
