#!/usr/bin/env -S python3 -B
"""Steps: kcat writes a batch of 20,000 equal records and 20 batches of one. The command of v0.3.0 copies a part of the log, and this release then copies all of it.
This release also copies the log to a third cluster, and then imports the export of v0.3.0 there. Both copies are copied back. Needs kcat on PATH.
Expected: each cluster has each record once."""
import os
import time

from harness import QUORLOG, Cluster, expect, run_case, run_required
from lib_kafka import create_cluster
from lib_known import set_voter_count

OLD_RELEASE, BATCH_RECORD_COUNT, SINGLE_RECORD_COUNT = "781a785", 20_000, 20


def copy_log(source, destination, read_command=(QUORLOG, "read"), append_command=(QUORLOG, "append")):
    """Return the duration of the import in seconds."""
    export = run_required(*read_command, "--servers", source.servers, "--format", "jsonl")
    start_time = time.monotonic()
    run_required(*append_command, "--servers", destination.servers, "--input-format", "jsonl", input=export)
    return time.monotonic() - start_time


def check_records_are_stored_once():
    old_executable = os.path.abspath(f"bin/quorlog-{OLD_RELEASE}")
    source = create_cluster(1).start_until_ready()
    old_first, new_first = (set_voter_count(Cluster(name), 3).start_until_ready() for name in ("old-first", "new-first"))
    kcat = ["kcat", "-b", source.gateways[0].kafka_address, "-P", "-t", "events", "-X", "enable.idempotence=true"]
    run_required(*kcat, "-X", "batch.num.messages=1", input="single\n" * SINGLE_RECORD_COUNT)
    run_required(*kcat, "-X", "linger.ms=1000", input="equal\n" * BATCH_RECORD_COUNT)

    old_seconds = copy_log(source, old_first, (old_executable, "read", "--from", 10, "--limit", 15_000), (old_executable, "append"))
    copy_log(source, old_first)
    new_seconds = copy_log(source, new_first)
    copy_log(source, new_first, (old_executable, "read"), (QUORLOG, "append", "--allow-partial-appends"))
    for copy in old_first, new_first:
        copy_log(copy, source)
    for cluster in source, old_first, new_first:
        event_count = len(run_required(QUORLOG, "read", "--servers", cluster.servers).split())
        expect(event_count == BATCH_RECORD_COUNT + SINGLE_RECORD_COUNT, f"{cluster.name} has {event_count} events")
    return f"no record is stored twice; v0.3.0 imported 15,000 in {old_seconds:.1f} s, and this release all in {new_seconds:.1f} s"


run_case(check_records_are_stored_once, revisions=[OLD_RELEASE])
