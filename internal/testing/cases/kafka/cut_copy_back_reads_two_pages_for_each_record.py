#!/usr/bin/env -S python3 -B
"""Steps: kcat writes one batch of 10,000 records to cluster A, and the log is copied to B. B's log is copied back with `read --from 5000`.
Expected: that import of 5,000 duplicates takes about as long as one of all 10,000. CONTROL=1 uses --from 1."""
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, poll_until, require, run_case, run_required, start_process
from lib_kafka import copy_events, create_cluster, create_topic, run_cli


def check_duration():
    first, second = create_cluster(1).start_until_ready(), Cluster("standby").start_until_ready()
    create_topic(first, "payments", 1)
    run_required("kcat", "-b", first.gateways[0].kafka_address, "-P", "-t", "payments", "-X", "enable.idempotence=true", "-X", "linger.ms=1000", "-z", "lz4",
                 input="".join(f"payment-{index}\n" for index in range(10000)))
    require(first.voters[0].read_events("limit=1")[0]["request_id"].endswith("/9999"), "the records are not in one batch")
    copy_events(first, second)

    def measure_import(first_offset):
        Path("back.jsonl").write_text(run_cli(second, "read", "--format", "jsonl", "--from", first_offset))
        start_time = time.monotonic()
        process = start_process("import.log", QUORLOG, "append", "--servers", first.servers, "--input-format", "jsonl", "--file", "back.jsonl")
        poll_until(lambda: process.poll() is not None, 25)
        require(not process.poll(), Path("import.log").read_text())
        return time.monotonic() - start_time

    whole_seconds, part_seconds = measure_import(0), measure_import(1 if IS_CONTROL else 5000)
    summary = f"the whole import took {whole_seconds:.1f} s, and the partial one {part_seconds:.1f} s"
    expect(part_seconds < 5 * whole_seconds + 2, summary)
    return summary


run_case(check_duration)
