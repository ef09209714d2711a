#!/usr/bin/env -S python3 -B
"""Steps: a librdkafka group that asks for automatic creation reads the 10 records of a topic. The topic is deleted. An admin tries to create it again, and a producer to append 30 records.
Expected: both are refused, so the group has no record to skip. It gets no further record, and does not create the topic either."""
from harness import QUORLOG, VARIANT, expect, run_case, run_command, wait_until
from lib_group import read_records, start_consumer
from lib_kafka import append_lines, create_cluster, expect_refused_creation, read_topic, run_cli

VARIANTS = ("dense-offsets", "log-offsets")
OLD_VALUES, NEW_VALUES = range(10), range(10, 40)


def list_missing(values):
    return sorted(set(values) - {value for _, value in read_records("billing")})


def check_position():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 4 for member in cluster.members), "feature level 4")
    is_dense = VARIANT == "dense-offsets"
    creation = ["topics", "create", "scans", "--partitions", 1, *["--dense-offsets"] * is_dense]
    run_cli(cluster, *creation)
    append_lines(cluster, "scans", OLD_VALUES)
    start_consumer("billing", cluster.gateways[0].kafka_address, "topic.metadata.refresh.interval.ms=1000", "allow.auto.create.topics=true")
    wait_until(lambda: not list_missing(OLD_VALUES), "the old records")
    run_cli(cluster, "topics", "delete", "scans")
    expect_refused_creation(cluster, "scans", *["--dense-offsets"] * is_dense)
    result = run_command(QUORLOG, "append", "--topic", "scans", "--servers", cluster.servers, input="".join(f"{value}\n" for value in NEW_VALUES))
    expect(result.returncode != 0 and "was deleted" in result.stderr, f"the append exited with {result.returncode}: {result.stderr[-200:]}")
    expect(list_missing(NEW_VALUES) == list(NEW_VALUES) and not read_topic(cluster, "scans"), "the deleted topic has records")
    expect("scans" not in run_cli(cluster, "topics"), "the deleted topic is listed")
    return "the deleted topic took no record that the group could skip"


run_case(check_position)
