#!/usr/bin/env -S python3 -B
"""Steps: 30 groups have committed offsets and no consumers. One of three gateways loses its links to the voters. A client loads metadata from a
healthy gateway until that omits the partitioned one, or for 10 s. kafka-python's admin client then lists the groups through that healthy gateway, until a call succeeds and 3 more times.
Expected: each call fails, or returns all 30 groups, and the failures end.
With CONTROL=1, no link is dropped."""
import os
import time

from harness import IS_CONTROL, drop_packets, expect, poll_until, require, run_case, run_command, run_required
from lib_kafka import KAFKA_PYTHON, create_cluster, create_topic, run_cli

GROUP_COUNT = 30
ADMIN = """
import sys
from kafka import KafkaAdminClient
print(len(set(KafkaAdminClient(bootstrap_servers=sys.argv[1]).list_consumer_groups())))
"""


def check_group_list():
    cluster = create_cluster(gateway_count=3).start_until_ready()
    healthy, _, partitioned = cluster.gateways
    create_topic(cluster, "payments", 1)
    for index in range(GROUP_COUNT):
        run_cli(cluster, "cursors", "set", f"billing-{index}@payments:0", 0)
    time.sleep(3)
    list_groups = lambda: run_command(KAFKA_PYTHON, "-c", ADMIN, healthy.kafka_address)
    require(list_groups().stdout.strip() == str(GROUP_COUNT), "the first list is incomplete")
    if not IS_CONTROL:
        ips = ", ".join(voter.ip for voter in cluster.voters)
        drop_packets(f"ip saddr {partitioned.ip} ip daddr {{ {ips} }}", f"ip daddr {partitioned.ip} ip saddr {{ {ips} }}")
    time.sleep(int(os.environ.get("PARTITION_SECONDS", 10)))
    poll_until(lambda: partitioned.kafka_address not in run_required("kcat", "-b", healthy.kafka_address, "-L", "-t", "payments"), 10)
    results = []

    def has_list():
        result = list_groups()
        results.append("error" if result.returncode else int(result.stdout))
        return results[-1] != "error"
    expect(poll_until(has_list, 30), "every call fails for 30 s")
    for _ in range(3):
        has_list()
    expect(set(results) <= {"error", GROUP_COUNT}, f"consecutive lists of the {GROUP_COUNT} groups had these lengths: {results}")
    return f"the results are {results}"


run_case(check_group_list)
