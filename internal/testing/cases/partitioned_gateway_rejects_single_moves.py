#!/usr/bin/env -S python3 -B
"""Steps: while a gateway is cut off, three voters move one at a time, and the two others reboot one at a time. The links return.
Expected: the gateway follows the two voters that are still in its --join. CONTROL=1 restarts those two without a reboot."""
import signal

from harness import IS_CONTROL, Cluster, allocate_ip, are_ready, drop_packets, expect, list_warnings, poll_until, run_case, stop_dropping_packets, stop_members, wait_until


def check_gateway_rejoins():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("first", 3)
    drop_packets(f"ip saddr {gateway.ip}", f"ip daddr {gateway.ip}")
    for index, voter in enumerate(cluster.voters):
        stop_members([voter], signal.SIGTERM)
        if index < 3:
            voter.ip = allocate_ip()
        if index < 3 or not IS_CONTROL:
            voter.replace_runtime_directory()
        voter.start_process()
        wait_until(lambda: are_ready(cluster.voters), "the voters")
    stop_dropping_packets()
    expect(gateway.try_append(20), f"after 20 s the gateway warns: {list_warnings([gateway])}")
    return "the gateway rejoined"


run_case(check_gateway_rejoins)
