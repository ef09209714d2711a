"""A running Kafka group without a commit, under a retention."""
import signal

from harness import expect, list_warnings, poll_until, wait_until
from lib_group import get_assigned_count, read_records, start_consumer
from lib_kafka import append_lines, create_cluster, create_topic, run_cli

RECORD_COUNT = 5
SETTINGS = ["enable.auto.commit=false", "session.timeout.ms=120000"]


def get_start_offset(member):
    return member.get_status().get("start_offset", 0)


def check_paused_group_reads_all(group, is_paused):
    """Return the cluster, in which group still runs."""
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "scans", 1)
    consumer = start_consumer("consumer", gateway.kafka_address, *SETTINGS, f"group.id={group}")
    wait_until(lambda: get_assigned_count("consumer"), "the group's assignment")
    if is_paused:
        consumer.send_signal(signal.SIGSTOP)
    append_lines(cluster, "scans", range(RECORD_COUNT))
    run_cli(cluster, "config", "set", "retention", "2s")
    wait_until(lambda: get_start_offset(gateway) or f"{group}@scans:0" in str(list_warnings(cluster.voters)), "the retention to trim, or to name the group")
    consumer.send_signal(signal.SIGCONT)
    expect(poll_until(lambda: len(read_records("consumer")) == RECORD_COUNT, 20), f"the log starts at offset {get_start_offset(gateway)}, and the group read {read_records('consumer')}")
    return cluster
