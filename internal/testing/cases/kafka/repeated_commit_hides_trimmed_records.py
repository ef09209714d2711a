#!/usr/bin/env -S python3 -B
"""Steps: a Java consumer with auto.offset.reset=none reads 2 of 10 payments and pauses its partition, so its automatic commits repeat offset 2.
A trim names the group, and removes 8 payments. The consumer commits once more, and is restarted. Nothing fails.
Expected: a cursor "that a trim has passed stays below the earliest, so its consumer applies its reset policy", which is an exception.
With CONTROL=1 the consumer stops before the trim."""
import json
from pathlib import Path

from harness import IS_CONTROL, expect, run_case, start_process, stop_processes, wait_until
from lib_java import JAR_DIRECTORY
from lib_kafka import append_lines, create_cluster, create_topic, read_lines, run_cli

CURSOR_NAME = "billing@payments:0"
# Arguments: BROKER. It prints "result VALUE" for its first two records, or "result EXCEPTION".
CONSUMER = """
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.StringDeserializer;

public class Billing {
    public static void main(String[] arguments) {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "group.id", "billing", "auto.offset.reset", "none", "max.poll.records", 2,
            "auto.commit.interval.ms", 500, "session.timeout.ms", 3000, "heartbeat.interval.ms", 500);
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of("payments"));
        try {
            while (true) {
                for (var record : consumer.poll(Duration.ofMillis(200))) {
                    System.out.println("result " + record.value());
                    consumer.pause(consumer.assignment());
                }
            }
        } catch (OffsetOutOfRangeException error) {
            System.out.println("result OffsetOutOfRangeException");
        }
    }
}
"""


def check_loss_is_reported():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    wait_until(lambda: gateway.get_status().get("feature_level", 0) >= 5, "feature level 5")
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", [f"payment-{index}" for index in range(8)])
    append_lines(cluster, "payments", ["payment-8", "payment-9"])
    run_cli(cluster, "cursors", "set", CURSOR_NAME, 0)
    Path("Billing.java").write_text(CONSUMER)

    def start_consumer(log_path):
        return start_process(log_path, "java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", f"{JAR_DIRECTORY}/*", "Billing.java", gateway.kafka_address)

    def get_cursor():
        return gateway.get_json(f"/v1/cursors/{CURSOR_NAME}")

    consumer = start_consumer("first.log")
    wait_until(lambda: get_cursor().get("next_offset") == 2, "the commit of offset 2")
    if IS_CONTROL:
        stop_processes([consumer])
    trimmed = json.loads(run_cli(cluster, "trim", "--before", 8, "--pass-cursor", "billing", "--json"))
    if not IS_CONTROL:
        version = get_cursor()["version"]
        wait_until(lambda: get_cursor().get("version", 0) > version, "a further commit")
        stop_processes([consumer])
    start_consumer("second.log")
    results = wait_until(lambda: read_lines("second.log", "result"), "the result of the restarted consumer")
    summary = f"the trim passed {trimmed['passed_cursors']}; the first consumer got {read_lines('first.log', 'result')}, and the restarted one {results}"
    expect(results == ["OffsetOutOfRangeException"], summary)
    return summary


run_case(check_loss_is_reported)
