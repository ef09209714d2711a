#!/usr/bin/env -S python3 -B
"""Steps: an idempotent librdkafka producer stores a record under the request ID invoice-9. It then sends one batch with a new record and another value under that ID.
Expected: a record that gets INVALID_RECORD is not stored, as with Kafka, where that error is final.
With CONTROL=1, the second record repeats the stored value."""
from harness import IS_CONTROL, expect, require, run_case, run_required
from lib_group import CONFLUENT_PYTHON
from lib_kafka import create_cluster, create_topic, read_topic

# Arguments: BROKER VALUE.
PRODUCER = """
import sys
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "enable.idempotence": True, "linger.ms": 100_000, "log_level": 0})
for batch in ({"invoice-9": "100-EUR"}, {"invoice-8": "50-EUR", "invoice-9": sys.argv[2]}):
    for request_id, value in batch.items():
        producer.produce("payments", value, headers={"quorlog-request-id": request_id},
                         on_delivery=lambda error, message: print(message.value().decode(), error.name() if error else "acknowledged"))
    producer.flush()
"""


def check_refused_record_is_not_stored():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    output = run_required(CONFLUENT_PYTHON, "-c", PRODUCER, cluster.gateways[0].kafka_address, "100-EUR" if IS_CONTROL else "900-EUR")
    results, stored = dict(line.split() for line in output.splitlines()), read_topic(cluster, "payments")
    summary = f"the producer reported {results}, and the log has {stored}"
    require(results["100-EUR"] == "acknowledged", summary)
    expect(results["50-EUR"] != "INVALID_RECORD" or "50-EUR" not in stored, summary)
    return summary


run_case(check_refused_record_is_not_stored)
