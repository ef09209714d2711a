#!/usr/bin/env -S python3 -B
"""Steps: in a cluster with credentials, eight static Java consumers with a token and otherwise default settings subscribe to 1,000 numbered topics of 12 partitions.
They read one record of each topic and commit. Their coordinator and the leader are killed, and the consumers' process is then killed and started again.
Expected: the group has 12,000 cursors, reads each record once, and never rebalances. With CONTROL=1, there are 100 topics."""
import json
import ssl
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, poll_until, run_case, run_required, stop_members, stop_processes
from lib_java import get_assigned_count, read_reports, start_java_clients
from lib_kafka import create_cluster
from lib_many_topics import format_topic

TOPIC_COUNT, NAMES = 100 if IS_CONTROL else 1000, [f"billing-{index}" for index in range(8)]
PARTITION_COUNT = 12 * TOPIC_COUNT


def check_large_group():
    cluster = create_cluster(gateway_count=2)
    run_required(QUORLOG, "init", "--dir", "credentials", "--voters", ",".join(f"{voter.name}={voter.ip}" for voter in cluster.voters),
                 "--gateways", ",".join(f"{gateway.name}={gateway.ip}" for gateway in cluster.gateways))
    for member in cluster.members:
        member.flags = ["--credentials", f"credentials/members/{member.name}"]
        member.tls_context = ssl.create_default_context(cafile="credentials/admin/ca.pem")
    cluster.start_until_ready()
    admin_headers = {"Authorization": f"Bearer {Path('credentials/admin/token').read_text().strip()}"}

    def run_admin(*arguments, input=""):
        return run_required(QUORLOG, *arguments, "--servers", cluster.servers, "--credentials", "credentials/admin", input=input)

    def get_metric(gateway, name):
        return sum(int(line.split()[1]) for line in gateway.send_request("/metrics", headers=admin_headers)[1].decode().splitlines() if line.startswith(name + " "))

    def append_records(prefix):
        values = [f"{prefix}-{index}" for index in range(TOPIC_COUNT)]
        lines = (json.dumps({"request_id": value, "events": [{"topic": format_topic(index), "data_text": value}]}) for index, value in enumerate(values))
        body = survivor.send_request("/v1/appends", "\n".join(lines).encode(), admin_headers)[1]
        expect(body.count(b'"offset"') == TOPIC_COUNT, f"the upload got {body[:200]}")
        expected.extend(values)

    def expect_records(context):
        def list_values():
            return sorted(value for value, _ in read_reports("record"))
        expect(poll_until(lambda: list_values() == sorted(expected), 40, 0.5), f"{context}, the group has read {len(list_values())} records, expected {len(expected)}")

    def expect_commits(context):
        def has_committed():
            cursors = json.loads(run_admin("cursors", "list", "--json"))["cursors"]
            offsets = {value.rpartition("-")[2]: int(offset) for value, offset in read_reports("record")}
            ends = {}
            for cursor in cursors:
                topic = cursor["name"].partition("@")[2].rpartition(":")[0]
                ends[topic] = max(ends.get(topic, 0), cursor["next_offset"])
            return len(cursors) == PARTITION_COUNT and all(ends[format_topic(int(index))] > offset for index, offset in offsets.items())
        expect(poll_until(has_committed, 40, 1), f"{context}, the group did not commit all {PARTITION_COUNT} partitions within 40 s")

    survivor, expected = cluster.gateways[0], []
    append_records("first")
    login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="billing" password="{run_admin("token", "create", "--name", "billing", "--scope", "read").strip()}";'
    settings = ("group.id=billing,auto.offset.reset=earliest,partition.assignment.strategy=org.apache.kafka.clients.consumer.RoundRobinAssignor,security.protocol=SASL_SSL,"
                f"sasl.mechanism=PLAIN,sasl.jaas.config={login},ssl.truststore.type=PEM,ssl.truststore.location=credentials/admin/ca.pem")

    def start_consumers():
        return start_java_clients(cluster.gateways, "freight[.].*", *(f"client.id={name},group.instance.id={name},{settings}" for name in NAMES))

    consumers = start_consumers()
    expect(poll_until(lambda: all(get_assigned_count(name) == PARTITION_COUNT // len(NAMES) for name in NAMES), 90, 0.5), "the group did not finish its rebalance in 90 s")
    expect_records("at the start")
    expect_commits("at the start")
    survivor, coordinator = sorted(cluster.gateways, key=lambda gateway: get_metric(gateway, "quorlog_kafka_groups"))
    stop_members([coordinator, next(voter for voter in cluster.voters if voter.get_own_status().get("state") == "leader")])
    append_records("second")
    expect_records("after the coordinator was killed")
    expect_commits("after the coordinator was killed")
    stop_processes([consumers])
    append_records("third")
    start_consumers()
    expect_records("after the consumers' restart")
    expect((count := get_metric(survivor, "quorlog_kafka_rebalances_total")) == 0, f"the next coordinator started {count} rebalances")
    return f"the group read each of {len(expected)} records once from {PARTITION_COUNT} partitions, without a rebalance"


run_case(check_large_group)
