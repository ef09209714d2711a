#!/usr/bin/env -S python3 -B
"""Steps: two kafka-python consumers read a topic, one with the iterator and one with `poll`. Their gateway sends them a record, which the network delays,
and is then paused. They fetch the same position from a substitute, and handle both responses together. No broker can prevent that.
Expected: the gateway's log has recommended `poll`, which gets each record once. The iterator skips none, and the result shows its repeats."""
import signal
import time

from harness import expect, poll_until, run_case, signal_members, start_process, wait_until
from lib_kafka import KAFKA_PYTHON, KafkaProxy, append_lines, create_cluster, create_topic, find_client_id, read_lines
from lib_kafka_python import CONSUMER

MODES = ("iterate", "poll")
EXPECTED_VALUES = ["first", "second", "third"]


def read_values(mode):
    return read_lines(f"{mode}.log", "record")


def count_held_records(proxies):
    return sum(b"second" in frame for proxy in proxies for frame in proxy.held_frames)


def check_poll_is_recommended_and_exact():
    cluster = create_cluster(gateway_count=3)
    own, seed, _ = proxies = [KafkaProxy(gateway) for gateway in cluster.gateways]
    cluster.start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", ["first"])
    wait_until(lambda: all(gateway.get_status().get("feature_level", 0) >= 4 for gateway in cluster.gateways), "feature level 4")
    client_id = find_client_id(own)
    consumers = [start_process(f"{mode}.log", KAFKA_PYTHON, "-c", CONSUMER, seed.kafka_address, client_id, mode) for mode in MODES]
    wait_until(lambda: all(map(read_values, MODES)), "the first record")
    time.sleep(1)

    for proxy in proxies:
        proxy.forwards_fetches.clear()
    append_lines(cluster, "payments", ["second"])
    wait_until(lambda: count_held_records(proxies) >= len(MODES), "the responses of the own gateway")
    signal_members([own.gateway], signal.SIGSTOP)
    wait_until(lambda: count_held_records(proxies) >= 2 * len(MODES), "the responses of a substitute")
    for consumer in consumers:
        consumer.send_signal(signal.SIGSTOP)
    for proxy in proxies:
        proxy.forwards_fetches.set()
    time.sleep(1)
    for consumer in consumers:
        consumer.send_signal(signal.SIGCONT)
    append_lines(cluster, "payments", ["third"])
    poll_until(lambda: all("third" in read_values(mode) for mode in MODES), 30)

    expect("read with poll" in own.gateway.log_path.read_text(), f"the log of {own.gateway.name} does not recommend poll")
    expect(read_values("poll") == EXPECTED_VALUES, f"poll got {read_values('poll')}")
    expect(list(dict.fromkeys(read_values("iterate"))) == EXPECTED_VALUES, f"the iterator got {read_values('iterate')}")
    return f"the log recommends poll, which got each record once; the iterator got {read_values('iterate')}"


run_case(check_poll_is_recommended_and_exact)
