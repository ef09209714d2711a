#!/usr/bin/env -S python3 -B
"""Steps: a librdkafka group has committed offsets in two partitions, and stops. Partition 1 gets 5 records, which a trim that names the group removes.
The group restarts, reads and commits a record of partition 0, and stops. Partition 1 gets 5 more records, and a second trim names nobody.
Expected (docs/trim.md, Cursors): "Once a named group commits again, the records that arrived after that trim are protected in all its partitions."
With CONTROL=1 the group never commits in partition 1."""
import itertools
import json
import signal

from harness import IS_CONTROL, expect, require, run_case, stop_processes, wait_until
from lib_group import start_consumer
from lib_kafka import create_cluster, create_topic

RECORD_COUNT = 5


def check_trim_stops():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway, serial_numbers = cluster.gateways[0], itertools.count()
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "scans", 2)

    def append_records(partition, count):
        """Return the end of the log."""
        events = [{"topic": "scans", "producer_partition": partition, "data_text": str(index)} for index in range(count)]
        line = json.dumps({"request_id": f"scan-{next(serial_numbers)}", "events": events})
        return json.loads(gateway.send_request("/v1/appends", line)[1])["offset"] + count

    def trim_log(offset, *names):
        return json.loads(cluster.find_leader().send_request("/v1/trim", json.dumps({"before_offset": offset, "pass_cursors": names}))[1])

    def consume_partitions(name, partitions):
        consumer = start_consumer(name, gateway.kafka_address, "auto.commit.interval.ms=100")
        for partition in partitions:
            end_offset = append_records(partition, 1)
            wait_until(lambda: gateway.get_json(f"/v1/cursors/billing@scans:{partition}").get("next_offset") == end_offset, f"the commit of partition {partition}")
        stop_processes([consumer], signal.SIGINT)

    consume_partitions("first", [0] if IS_CONTROL else [0, 1])
    first_end = append_records(1, RECORD_COUNT)
    require(trim_log(first_end, "billing")["start_offset"] == first_end, "the first trim did not reach its offset")
    consume_partitions("second", [0])
    end_offset = append_records(1, RECORD_COUNT)
    result = trim_log(end_offset)
    summary = f"the trim without names returned {result}; the unread records were at offsets {end_offset - RECORD_COUNT} to {end_offset - 1}"
    expect(result["start_offset"] <= end_offset - RECORD_COUNT, summary)
    return summary


run_case(check_trim_stops)
