#!/usr/bin/env -S python3 -B
"""Steps: groups with incompressible subscriptions of 2 MB form until the quota refuses one, so the replicated state has 16 MB. The log grows by 4,200 batches.
All members restart, and one voter without its checkpoint, so that it copies or rebuilds that state. That voter becomes the leader.
Expected: the refusals are GROUP_MAX_SIZE_REACHED, a small group still forms, and each group then has its member and subscription."""
import os
import signal
import struct

from harness import are_ready, expect, poll_until, require, run_case, start_members, stop_members, wait_until
from lib_guards import KafkaConnection, encode_kafka_array, encode_kafka_string
from lib_kafka import create_cluster

JOIN_GROUP_KEY, SYNC_GROUP_KEY, DESCRIBE_GROUPS_KEY, GROUP_MAX_SIZE_REACHED = 11, 14, 15, 81
SUBSCRIPTION_BYTES, SESSION_TIMEOUT_MS, BATCH_COUNT = 2_090_000, 600_000, 4200


def form_group(connection, name, subscription):
    """Return the first error code that is not 0, or 0."""
    protocols = encode_kafka_array([encode_kafka_string("range") + struct.pack(">i", len(subscription)) + subscription])
    joined = connection.send_request(JOIN_GROUP_KEY, 0, encode_kafka_string(name) + struct.pack(">i", SESSION_TIMEOUT_MS) + encode_kafka_string("") + encode_kafka_string("consumer") + protocols)
    error_code, generation = struct.unpack_from(">hi", joined)
    if error_code:
        return error_code
    leader_start = 6 + len(encode_kafka_string("range"))
    member_id = joined[leader_start:leader_start + 2 + struct.unpack_from(">h", joined, leader_start)[0]]
    return struct.unpack_from(">h", connection.send_request(SYNC_GROUP_KEY, 0, encode_kafka_string(name) + struct.pack(">i", generation) + member_id + encode_kafka_array([])))[0]


def check_groups_remain():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    connection, subscriptions = KafkaConnection(gateway), {f"streams-{index}": os.urandom(SUBSCRIPTION_BYTES) for index in range(8)}
    error_codes = [form_group(connection, "oversized", os.urandom(SUBSCRIPTION_BYTES + 10_000)), *(form_group(connection, *item) for item in subscriptions.items()),
                   form_group(connection, "last", os.urandom(SUBSCRIPTION_BYTES)), form_group(connection, "small", b"scans")]
    expect(error_codes == [GROUP_MAX_SIZE_REACHED, *[0] * len(subscriptions), GROUP_MAX_SIZE_REACHED, 0], f"the groups got the error codes {error_codes}")
    expect(poll_until(lambda: "Kafka groups" in str(cluster.find_leader().get_status().get("warnings")), 10), "the leader's status has no warning of the quota")
    gateway.append_events("scan", BATCH_COUNT)

    stop_members(cluster.members, signal.SIGTERM)
    copier = cluster.voters[0]
    (copier.data_directory / "logstate").unlink()
    start_members(cluster.members)
    wait_until(lambda: are_ready(cluster.members), "all members to be ready")
    if cluster.find_leader() is not copier:
        cluster.transfer_leadership(copier)
    require(cluster.find_leader() is copier, f"{copier.name} is not the leader")
    connection = KafkaConnection(gateway)
    for name, subscription in subscriptions.items():
        def is_described():
            return subscription in connection.send_request(DESCRIBE_GROUPS_KEY, 0, encode_kafka_array([encode_kafka_string(name)]))
        expect(poll_until(is_described, 10), f"the group {name} lacks its subscription")
    return f"all {len(subscriptions)} groups have their subscriptions"


run_case(check_groups_remain)
