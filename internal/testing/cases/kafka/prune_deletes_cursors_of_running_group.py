#!/usr/bin/env -S python3 -B
"""Steps: a running librdkafka group has consumed and committed all of a quiet topic, while another topic gets events. The operator runs
`cursors prune TIME --yes` with a time after the quiet topic's last record, and `cursors prune end --yes`. The consumer is later killed and restarted, and a record arrives while it is down.
Expected (docs/cli.md "prune lists abandoned cursors"): prune keeps a group that runs and is at the end of its topic, so the consumer gets that record.
CONTROL=1 runs prune without --yes."""
import datetime
import time
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, run_case, start_process, stop_processes, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, run_cli


def check_running_group_keeps_its_cursors():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "refunds", 1)

    def start_consumer():
        return start_process("kcat.log", "kcat", "-b", cluster.gateways[0].kafka_address, "-u", "-X", "auto.commit.interval.ms=200",
                             "-X", "session.timeout.ms=3000", "-X", "heartbeat.interval.ms=500", "-G", "billing", "refunds")
    consumer = start_consumer()
    wait_until(lambda: "Reached end" in Path("kcat.log").read_text(), "the consumer's assignment")
    append_lines(cluster, "refunds", ["refund-1"])
    wait_until(lambda: "billing@refunds:0" in run_cli(cluster, "cursors"), "the group's commit")
    append_lines(cluster, "scans", range(10))
    time.sleep(1)
    output = run_cli(cluster, "cursors", "prune", datetime.datetime.now(datetime.timezone.utc).isoformat(), *([] if IS_CONTROL else ["--yes"]))
    output += run_cli(cluster, "cursors", "prune", "end", *([] if IS_CONTROL else ["--yes"]))
    time.sleep(3)

    stop_processes([consumer])
    append_lines(cluster, "refunds", ["refund-2"])
    start_consumer()
    expect(poll_until(lambda: "refund-2" in Path("kcat.log").read_text(), 15), f"the group never got refund-2, after prune printed: {output}")
    return "the group got every record"


run_case(check_running_group_keeps_its_cursors)
