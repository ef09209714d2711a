#!/usr/bin/env -S python3 -B
"""Steps: a consumer repeatedly fetches all 3 records of a partition from a follower. All voters are paused until it has had another high watermark, or 5 results, and then resume.
Expected: each high watermark is 3. An error or a delay would be right too.
With CONTROL=1, the voters are not paused."""
import signal
import struct

from harness import IS_CONTROL, expect, run_case, signal_members, wait_until
from lib_guards import KafkaConnection, encode_kafka_array, encode_kafka_string
from lib_kafka import FETCH_API_KEY, append_lines, create_cluster, create_topic

TOPIC, RECORD_COUNT = "payments", 3


def check_high_watermark_is_constant():
    cluster = create_cluster(gateway_count=1, follower_count=1).start_until_ready()
    create_topic(cluster, TOPIC, 1)
    append_lines(cluster, TOPIC, range(RECORD_COUNT))
    connection = KafkaConnection(cluster.followers[0], timeout_seconds=120)

    def fetch_high_watermark():
        """Return None after an error."""
        topic = encode_kafka_string(TOPIC) + encode_kafka_array([struct.pack(">iqi", 0, 0, 1 << 20)])
        response = connection.send_request(FETCH_API_KEY, 4, struct.pack(">iiiib", -1, 1500, 1, 1 << 20, 0) + encode_kafka_array([topic]))
        error_code, high_watermark = struct.unpack_from(">hq", response, 18 + len(TOPIC))
        return None if error_code else high_watermark

    wait_until(lambda: fetch_high_watermark() == RECORD_COUNT, "the confirmed high watermark")
    paused, results = [] if IS_CONTROL else cluster.voters, []
    signal_members(paused, signal.SIGSTOP)
    while len(results) < 5 and set(results) <= {RECORD_COUNT, None}:
        results.append(fetch_high_watermark())
    signal_members(paused, signal.SIGCONT)
    wait_until(lambda: fetch_high_watermark() == RECORD_COUNT, "the confirmed high watermark after the outage")
    expect(set(results) <= {RECORD_COUNT, None}, f"the high watermark was {RECORD_COUNT}, then {results}, and then {RECORD_COUNT} again")
    return f"the results were {results}"


run_case(check_high_watermark_is_constant)
