#!/usr/bin/env -S python3 -B
"""Steps: a failover loses a Kafka record with `quorlog-request-id`, and the next ten events. Its producer sends the record again, as step 7 of docs/failover.md
advises, and the library gives it the current time. The operator then copies the lost events. In the variant `versioned`, the record is version 1 of a
payment, and version 2 is lost too. With CONTROL=1 the resend has the timestamp of the original.
Expected (docs/failover.md): "Events that producers have sent again are duplicates", and the import stores the others."""
import os
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, VARIANT, are_ready, expect, require, run_case, run_command, run_required, start_members, wait_until
from lib_lost_events import fail_over, read_log, run_cli, start_old_cluster, suspend_uploads

VARIANTS = ("plain", "versioned")
IS_VERSIONED = VARIANT == "versioned"
PRODUCER_SOURCE = """
import sys
from confluent_kafka import Producer
address, timestamp, is_versioned = sys.argv[1], int(sys.argv[2]), sys.argv[3] == "True"
producer, errors = Producer({"bootstrap.servers": address, "enable.idempotence": True}), []
headers = [("quorlog-request-id", b"pay/P-1")] + [("quorlog-expected-version", b"0")] * is_versioned
producer.produce("payments", key=b"P-1", value=b"paid", headers=headers, timestamp=timestamp, on_delivery=lambda error, _: errors.append(error))
producer.flush(60)
sys.exit(0 if errors == [None] else f"the delivery reports are {errors}")
"""


def produce_payment(cluster):
    gateway = cluster.add_member("gateway")
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    timestamp = 1_700_000_000_000 if IS_CONTROL else 0  # For 0, librdkafka takes the current time.
    run_required(os.environ["CONFLUENT_PYTHON"], "-c", PRODUCER_SOURCE, gateway.kafka_address, timestamp, IS_VERSIONED)


def check_resent_record_is_duplicate():
    old_cluster = start_old_cluster()
    run_cli(old_cluster, "topics", "create", "payments", *["--versioned"] * IS_VERSIONED)
    old_cluster.voters[0].append_events("archived", 2)
    suspend_uploads(old_cluster)
    produce_payment(old_cluster)
    if IS_VERSIONED:
        run_cli(old_cluster, "append", "--topic", "payments", "--key", "P-1", "--expected-version", 1, "--request-id", "refund/P-1", "refunded")
    old_cluster.voters[0].append_events("scan", 10)
    expected_ids = [event["request_id"] for event in read_log(old_cluster)]

    new_cluster = fail_over(old_cluster)
    require(len(read_log(new_cluster)) == 2, "the restored log does not end at offset 2")
    produce_payment(new_cluster)
    start_members(old_cluster.voters)
    wait_until(lambda: are_ready(old_cluster.voters), "the superseded voters to be ready")
    Path("lost.jsonl").write_text(run_cli(old_cluster, "read", "--format", "jsonl", "--from", 2, "--cluster-id", old_cluster.get_id()))
    for _ in range(2):
        result = run_command(QUORLOG, "append", "--input-format", "jsonl", "--file", "lost.jsonl", "--cluster-id", new_cluster.get_id(), "--servers", new_cluster.servers)
    stored_ids = [event["request_id"] for event in read_log(new_cluster)]
    expect(stored_ids == expected_ids and result.returncode == 0,
           f"after two imports, the new cluster lacks {[name for name in expected_ids if name not in stored_ids]}; the import exited with {result.returncode}: {result.stderr}")
    return f"the new cluster has all {len(stored_ids)} events once"


run_case(check_resent_record_is_duplicate)
