#!/usr/bin/env -S python3 -B
"""Steps: a cluster of v0.4.0 is upgraded in the order of docs/upgrades.md, so its gateway runs this release before the voters do. An idempotent Kafka producer sends
a record with the header quorlog-request-id. With CONTROL=1 the gateway is restarted with v0.4.0.
Expected (docs/upgrades.md): the cluster serves during the upgrade, so the record is acknowledged and stored once."""
import os
import signal

from harness import IS_CONTROL, QUORLOG, expect, get_last_line, require, run_case, run_command, stop_members, wait_until
from lib_kafka import create_cluster, create_topic

REVISION = "26864944"


def check_record_is_stored_during_upgrade():
    cluster = create_cluster(gateway_count=1)
    for member in cluster.members:
        member.executable = os.path.abspath(f"bin/quorlog-{REVISION}")
    gateway = cluster.start_until_ready().gateways[0]
    create_topic(cluster, "payments", 1)

    def produce_record(request_id):
        return run_command("kcat", "-P", "-E", "-b", gateway.kafka_address, "-t", "payments", "-H", f"quorlog-request-id={request_id}",
                           "-X", "enable.idempotence=true", "-X", "message.timeout.ms=15000", input="paid\n")

    require(produce_record("before").returncode == 0, "the Kafka producer failed before the upgrade")
    stop_members([gateway], signal.SIGTERM)
    gateway.executable = gateway.executable if IS_CONTROL else QUORLOG
    gateway.start_process()
    wait_until(gateway.is_ready, "the restarted gateway to be ready")
    result = produce_record("during")
    stored = list(cluster.voters[0].read_request_ids().values())
    expect(result.returncode == 0 and stored == ["before", "during"], f"kcat exited with {result.returncode}: {get_last_line(result.stderr)}; the log has {stored}")
    return "the record was stored during the upgrade"


run_case(check_record_is_stored_during_upgrade, revisions=[REVISION])
