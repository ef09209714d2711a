#!/usr/bin/env -S python3 -B
"""Steps: one Kafka connection joins 6,000 groups through a gateway with --memory-limit 128MiB, and disconnects. Each JoinGroup has a timeout of
30 minutes and 60,000 unused bytes after its last field, as from a client that sends its whole buffer. With CONTROL=1 it has none.
Expected: the requests are refused, or the groups stay within their 32 MiB, so the gateway stays within its limit."""
import struct

from harness import IS_CONTROL, Cluster, expect, run_case
from lib_guards import KafkaConnection, encode_kafka_array, encode_kafka_string, read_memory_mebibytes

JOIN_GROUP_KEY, GROUP_COUNT, LIMIT_MEBIBYTES, TIMEOUT_MS = 11, 6000, 128, 1_800_000


def encode_join_request(group):
    protocols = encode_kafka_array([encode_kafka_string("range") + struct.pack(">i", 4) + bytes(4)])
    return encode_kafka_string(group) + struct.pack(">i", TIMEOUT_MS) + encode_kafka_string("") + encode_kafka_string("consumer") + protocols


def check_memory_stays_within_limit():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    gateway.flags += ["--memory-limit", f"{LIMIT_MEBIBYTES}MiB"]
    cluster.start_until_ready()
    connection, padding, joined_count = KafkaConnection(gateway), bytes(0 if IS_CONTROL else 60_000), 0
    for index in range(GROUP_COUNT):
        try:
            joined_count += connection.send_request(JOIN_GROUP_KEY, 0, encode_join_request(f"group-{index}") + padding)[:2] == b"\0\0"
        except OSError:
            break
    connection.close()
    resident_mebibytes = read_memory_mebibytes(gateway, "VmRSS")
    summary = f"after {joined_count} joins the gateway has {resident_mebibytes} MiB resident, with a limit of {LIMIT_MEBIBYTES}"
    expect(resident_mebibytes <= LIMIT_MEBIBYTES * 1.25, summary)
    return summary


run_case(check_memory_stays_within_limit)
