#!/usr/bin/env -S python3 -B
"""Steps: with no fault, confluent-kafka's AdminClient calls `describe_cluster`. librdkafka copies the cluster ID from Metadata as a C string, which ends only if the next byte,
the highest of the controller's node ID, is 0. A gateway's node ID is a hash of 30 bits, so the ID gets further bytes, and Python crashes on invalid UTF-8.
CONFLUENT_PYTHON names an interpreter that has confluent-kafka 2.3 to 2.14; the default is python3.
Expected (docs/kafka.md, DescribeCluster works): the call returns the cluster ID.
With CONTROL=1, the gateway's name is gateway-3, whose node ID is below 2^24, as for 1 in 64 names."""
import os

from harness import IS_CONTROL, Cluster, expect, run_case, run_command

PROGRAM = """
import sys
from confluent_kafka.admin import AdminClient
admin = AdminClient({"bootstrap.servers": sys.argv[1]})
print(admin.describe_cluster().result(10).cluster_id)
"""


def check_cluster_id():
    cluster = Cluster()
    gateway = cluster.add_member("gateway", "gateway-3" if IS_CONTROL else "gateway-1")
    cluster.start_until_ready()
    result = run_command(os.environ.get("CONFLUENT_PYTHON") or "python3", "-c", PROGRAM, gateway.kafka_address)
    expect((result.returncode, result.stdout.strip()) == (0, gateway.get_status()["cluster_id"]),
           f"the client exited with {result.returncode} and printed {result.stdout!r}; {result.stderr[-200:]}")
    return "describe_cluster returned the cluster ID"


run_case(check_cluster_id)
