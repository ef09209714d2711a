#!/usr/bin/env -S python3 -B
"""Steps: a search by time in two partitions finds the first record of partition 0, and then waits for an archive object that is briefly missing. Its client
disconnects, a trim removes that record, and the search is repeated at the same gateway. With CONTROL=1 no object is missing, so the first search completes.
Expected (docs/trim.md: a search by an earlier time begins at the start of the log): it returns the first retained record. A consumer that seeks to a trimmed
offset gets OFFSET_OUT_OF_RANGE, and by default skips to the end."""
import contextlib
import glob
import os
import socket
import struct

from harness import IS_CONTROL, KAFKA_PORT, create_archive_flags, expect, run_case, run_required, wait_until
from lib_kafka import create_cluster, create_topic
from lib_trim import append_large_events, trim_log

TOPIC = b"payments"


def search_by_time(gateway, unix_milli, timeout=30):
    """Send a ListOffsets of version 1. Return the error code and the offset of partitions 0 and 1."""
    request = struct.pack(">hhihiih", 2, 1, 1, -1, -1, 1, len(TOPIC)) + TOPIC + struct.pack(">iiqiq", 2, 0, unix_milli, 1, unix_milli)
    with socket.create_connection((gateway.ip, KAFKA_PORT), timeout) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        response = connection.makefile("rb").read(18 + len(TOPIC) + 44)
    return [(error_code, offset) for _, error_code, _, offset in struct.iter_unpack(">ihqq", response[-44:])]


def check_search_omits_trimmed_record():
    cluster = create_cluster(gateway_count=1, voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"])
    gateway = cluster.gateways[0]
    gateway.flags = ["--tail-size", "1MiB"]
    cluster.start_until_ready()
    create_topic(cluster, "payments", 2)

    def produce_record(partition):
        run_required("kcat", "-P", "-b", gateway.kafka_address, "-t", "payments", "-p", partition, "-X", "enable.idempotence=true", input="paid\n")

    produce_record(0)
    append_large_events(gateway, "scan", 60)
    for partition in (0, 1):
        produce_record(partition)
    retained_offsets = [61, 62]
    end_offset = max(append_large_events(gateway, "later-scan", 60)) + 1
    cluster.wait_until_archived(end_offset)
    wait_until(lambda: all(voter.get_status()["archive"]["local_start_offset"] > retained_offsets[1] for voter in cluster.voters), "the removal of the local segments")

    paths = sorted(glob.glob("archive/*/objects/*/*"))
    hidden_paths = [] if IS_CONTROL else [paths[len(paths) // 3]]
    for path in hidden_paths:
        os.rename(path, "hidden")
    with contextlib.suppress(TimeoutError):
        search_by_time(gateway, 1000, timeout=1)
    for path in hidden_paths:
        os.rename("hidden", path)
    trim_log(cluster, 55)
    results = wait_until(lambda: (found := search_by_time(gateway, 1000)) and not any(error_code for error_code, _ in found) and found, "a search without an error")
    offsets = [offset for _, offset in results]
    expect(offsets == retained_offsets, f"the log starts at offset 55, and the search returned the offsets {offsets}, expected {retained_offsets}")
    return f"the search returned the offsets {offsets}"


run_case(check_search_omits_trimmed_record)
