#!/usr/bin/env -S python3 -B
"""Steps: a franz-go producer with default settings sends 2,000 records a second to 1,000 topics with 12 partitions (the control has 250 topics).
Its gateway is stopped until the producer's buffer of 10,000 records is full, and starts again.
Expected: within 120 s the producer has 20,000 more acknowledgements, and no record has failed."""
import signal

from harness import IS_CONTROL, expect, poll_until, run_case, start_process, stop_members, wait_until
from lib_kafka import create_cluster, read_lines
from lib_many_topics import append_to_topics, describe_diagnostics

TOPIC_COUNT = 250 if IS_CONTROL else 1000


def read_counts():
    """Return the producer's numbers of acknowledged, failed and buffered records."""
    return [int(field) for field in (read_lines("producer.log", "counts") or ["0 0 0"])[-1].split()]


def check_producer_resumes():
    cluster = create_cluster(1).start_until_ready()
    gateway = cluster.gateways[0]
    append_to_topics(gateway, TOPIC_COUNT, "first")
    start_process("producer.log", "bin/many_topics_producer", gateway.kafka_address, TOPIC_COUNT, 2000)
    wait_until(lambda: read_counts()[0] > 4000, "4,000 acknowledgements before the restart")
    stop_members([gateway], signal.SIGTERM)
    wait_until(lambda: read_counts()[2] >= 10000, "a backlog of 10,000 records")
    earlier_count = read_counts()[0]
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    has_resumed = poll_until(lambda: read_counts()[0] - earlier_count > 20000, 120)
    acknowledged_count, failed_count, buffered_count = read_counts()
    summary = f"after the restart, {acknowledged_count - earlier_count} records were acknowledged; {failed_count} have failed and {buffered_count} are buffered"
    expect(has_resumed and not failed_count, f"{summary}; {describe_diagnostics(gateway)}")
    return summary


run_case(check_producer_resumes, go_programs=["many_topics_producer"])
