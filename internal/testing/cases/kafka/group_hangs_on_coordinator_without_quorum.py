#!/usr/bin/env -S python3 -B
"""Steps: the links between one of four gateways and the five voters are dropped. That gateway coordinates the group `billing`, and still reaches
the other members, so gossip lists it as alive. A kcat consumer of that group then starts, with the three healthy gateways as bootstrap servers.
Expected: the group moves to a gateway with a quorum, and the consumer reads the topic's 10 records within 75 s.
With CONTROL=1, the gateway loses its links to the other gateways and the follower too."""
import time

from harness import IS_CONTROL, drop_packets, expect, poll_until, require, run_case, start_process, stop_processes, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, read_lines


def start_consumer(log_path, gateways):
    servers = ",".join(gateway.kafka_address for gateway in gateways)
    return start_process(log_path, "kcat", "-b", servers, "-G", "billing", "-X", "auto.offset.reset=earliest", "-u", "payments")


def is_coordinator(gateway):
    return b"\nquorlog_kafka_groups 1" in gateway.send_request("/metrics")[1]


def check_group_moves():
    cluster = create_cluster(gateway_count=4, follower_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    time.sleep(2)
    first_consumer = start_consumer("first.log", cluster.gateways)
    coordinator = wait_until(lambda: next(filter(is_coordinator, cluster.gateways), None), "a coordinator")
    time.sleep(1)
    stop_processes([first_consumer], 15)

    healthy = [member for member in cluster.members if member is not coordinator]
    ips = ", ".join(member.ip for member in (healthy if IS_CONTROL else cluster.voters))
    drop_packets(f"ip saddr {coordinator.ip} ip daddr {{ {ips} }}", f"ip daddr {coordinator.ip} ip saddr {{ {ips} }}")
    time.sleep(10)
    require(all(member.is_ready() for member in healthy), "another member is not ready")
    append_lines(cluster, "payments", (f"payment-{index}" for index in range(10)))
    start_consumer("second.log", [gateway for gateway in cluster.gateways if gateway is not coordinator])
    start_time = time.monotonic()
    expect(poll_until(lambda: len(read_lines("second.log", "payment-")) == 10, 75),
           f"the group read {len(read_lines('second.log', 'payment-'))} of 10 records in 75 s, while five voters and three gateways were ready")
    return f"the group read 10 records after {time.monotonic() - start_time:.0f} s"


run_case(check_group_moves)
