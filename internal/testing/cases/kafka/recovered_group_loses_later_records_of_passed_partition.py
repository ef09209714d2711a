#!/usr/bin/env -S python3 -B
"""Steps: a librdkafka group starts at the latest offset of two partitions, so it stops a trim at records that it skipped. An admin names it once, as docs/trim.md advises.
The group then reads and commits a record of partition 0, and stops. Partition 1 gets 5 records, and a second trim names nobody.
Expected (docs/trim.md, Cursors): a group with an offset in the topic stops a trim that would remove a record of a partition in which it has none.
With CONTROL=1 partition 1 has no record before the first trim."""
import json
import signal

from harness import IS_CONTROL, expect, require, run_case, stop_processes, wait_until
from lib_group import get_assigned_count, read_records, start_consumer
from lib_kafka import create_cluster, create_topic

RECORD_COUNT = 5


def check_trim_stops():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "scans", 2)

    def append_records(partition, count):
        """Return the end of the log."""
        events = [{"topic": "scans", "producer_partition": partition, "data_text": str(index)} for index in range(count)]
        line = json.dumps({"request_id": f"scan-{next(serial_numbers)}", "events": events})
        return json.loads(gateway.send_request("/v1/appends", line)[1])["offset"] + count

    def trim_log(offset, *names):
        return json.loads(cluster.find_leader().send_request("/v1/trim", json.dumps({"before_offset": offset, "pass_cursors": names}))[1])

    serial_numbers = iter(range(10_000))
    first_end = append_records(0 if IS_CONTROL else 1, RECORD_COUNT)
    consumer = start_consumer("consumer", gateway.kafka_address, "auto.offset.reset=latest", "auto.commit.interval.ms=100")
    wait_until(lambda: get_assigned_count("consumer"), "the group's assignment")

    def consume_partition_0():
        wait_until(lambda: append_records(0, 1) and read_records("consumer"), "a record of partition 0")
        end_offset = append_records(0, 1)
        wait_until(lambda: gateway.get_json("/v1/cursors/billing@scans:0").get("next_offset") == end_offset, "the commit of partition 0")

    consume_partition_0()
    require(trim_log(first_end, "billing")["start_offset"] == first_end, "the first trim did not reach its offset")
    consume_partition_0()
    stop_processes([consumer], signal.SIGINT)
    end_offset = append_records(1, RECORD_COUNT)
    result = trim_log(end_offset)
    summary = f"the trim without names returned {result}; the unread records were at offsets {end_offset - RECORD_COUNT} to {end_offset - 1}"
    expect(result["start_offset"] <= end_offset - RECORD_COUNT, summary)
    return summary


run_case(check_trim_stops)
