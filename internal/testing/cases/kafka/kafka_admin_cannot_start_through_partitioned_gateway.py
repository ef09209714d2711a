#!/usr/bin/env -S python3 -B
"""Steps: one of three gateways is cut off from all other members, and is the only bootstrap server of kafka-python's admin client.
The client's first Metadata asks for all topics. The gateway cannot confirm its list, and closes the connection.
Expected: the client learns the other gateways, and describes the cluster.
With CONTROL=1, the gateway is not cut off."""
from harness import IS_CONTROL, drop_packets, expect, get_last_line, run_case, run_command, wait_until
from lib_kafka import KAFKA_PYTHON, create_cluster

CLIENT = "import kafka, sys; print(kafka.KafkaAdminClient(bootstrap_servers=sys.argv[1]).describe_cluster())"


def check_admin_starts():
    cluster = create_cluster(gateway_count=3).start_until_ready()
    seed = cluster.gateways[0]
    wait_until(lambda: " 3 brokers" in run_command("kcat", "-b", seed.kafka_address, "-L").stdout, "the gateway to list three brokers")
    if not IS_CONTROL:
        peers = ", ".join(member.ip for member in cluster.members if member is not seed)
        drop_packets(f"ip saddr {seed.ip} ip daddr {{ {peers} }}", f"ip daddr {seed.ip} ip saddr {{ {peers} }}")
        wait_until(lambda: not seed.is_ready(), "the gateway to lose its quorum")
    result = run_command(KAFKA_PYTHON, "-c", CLIENT, seed.kafka_address)
    expect(result.returncode == 0, f"the admin client failed: {get_last_line(result.stderr)}")
    return "the admin client described the cluster"


run_case(check_admin_starts)
