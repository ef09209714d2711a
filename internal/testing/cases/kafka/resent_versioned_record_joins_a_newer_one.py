#!/usr/bin/env -S python3 -B
"""Steps: a librdkafka producer's versioned record is stored. As after a crash before its result, a new producer sends it again with its request ID,
and then a record of another key, which joins its batch. With CONTROL=1 that producer waits for the first result.
Expected: the stored record does not get INVALID_RECORD, which is also the result of a version conflict. Sent alone, it is acknowledged and stored once."""
from harness import IS_CONTROL, expect, run_case, run_required
from lib_group import CONFLUENT_PYTHON
from lib_kafka import create_cluster, read_topic, run_cli

# Arguments: BROKER BATCH... Each batch is a comma-separated list of keys.
PRODUCER = """
import sys
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "enable.idempotence": True, "linger.ms": 60000})
producer.list_topics("accounts", 60)
for batch in sys.argv[2:]:
    for key in batch.split(","):
        producer.produce("accounts", key=key, value=key, partition=0, headers={"quorlog-expected-version": "0", "quorlog-request-id": key},
                         on_delivery=lambda error, record: print(record.key().decode(), error.name() if error else "acknowledged"))
    producer.flush()
"""


def check_results():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    run_cli(cluster, "topics", "create", "accounts", "--partitions", 1, "--versioned")

    def send_batches(*batches):
        return dict(map(str.split, run_required(CONFLUENT_PYTHON, "-c", PRODUCER, cluster.gateways[0].kafka_address, *batches).splitlines()))
    send_batches("stored")
    results = send_batches("stored", "newer") if IS_CONTROL else send_batches("stored,newer")
    expect(results["stored"] != "INVALID_RECORD", f"the results are {results}, and the log has {read_topic(cluster, 'accounts')}")
    final_results, stored = send_batches("stored", "newer"), read_topic(cluster, "accounts")
    expect(set(final_results.values()) == {"acknowledged"} and stored == ["stored", "newer"], f"sent alone, the results are {final_results}, and the log has {stored}")
    return f"the results are {results}"


run_case(check_results)
