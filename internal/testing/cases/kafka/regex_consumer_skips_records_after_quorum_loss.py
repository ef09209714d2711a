#!/usr/bin/env -S python3 -B
"""Steps: a franz-go consumer with ConsumeRegex follows the topic `payments` from its end. Three voters are paused for 25 s. A member without a
quorum answers a Metadata for all topics with its last list, which has only `events` if no client has asked it before, and with no error. franz-go
concludes that the topic is deleted. 10 records are appended when the quorum is back. MetadataMaxAge is 30 s instead of 5 minutes.
Expected: the running consumer gets every record, with no gap.
With CONTROL=1, the consumer names the topic without a regular expression."""
import signal
import time

from harness import IS_CONTROL, are_ready, expect, poll_until, run_case, signal_members, start_process, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, read_lines


def has_received(cluster, value):
    append_lines(cluster, "payments", [value])
    time.sleep(0.5)
    return value in read_lines("consumer.log", "record")


def check_consumer_gets_every_record():
    cluster = create_cluster(gateway_count=6, follower_count=2).start_until_ready()
    create_topic(cluster, "payments", 1)
    time.sleep(2)
    start_process("consumer.log", "bin/franz_regex", cluster.gateways[0].kafka_address, "name" if IS_CONTROL else "regex")
    wait_until(lambda: has_received(cluster, "before"), "the consumer's first record")
    time.sleep(13)  # franz-go ignores the absence of a topic for 15 s.
    signal_members(cluster.voters[:3], signal.SIGSTOP)
    time.sleep(25)
    signal_members(cluster.voters[:3], signal.SIGCONT)
    wait_until(lambda: are_ready(cluster.members), "all members to be ready")
    expected = [f"payment-{index}" for index in range(10)]
    append_lines(cluster, "payments", expected)
    expect(poll_until(lambda: has_received(cluster, "after"), 60), "the consumer got no record in the 60 s after the quorum returned")
    missing = set(expected) - set(read_lines("consumer.log", "record"))
    expect(not missing, f"the consumer got earlier and later records, but skipped {len(missing)} of 10; its errors: {read_lines('consumer.log', 'error')}")
    return "the consumer got all 10 records"


run_case(check_consumer_gets_every_record, go_programs=["franz_regex"])
