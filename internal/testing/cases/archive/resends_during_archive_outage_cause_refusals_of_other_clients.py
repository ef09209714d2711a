#!/usr/bin/env -S python3 -B
"""Steps: 12 Go producers store a backlog of 2,000 appends each, which then leaves the voters' local window. The archive goes down, and
the producers send their backlogs again through one gateway. Another client sends 25 new appends a second through that gateway.
Expected: "A client whose appends wait ... for the archive does not cause other clients to be refused."
CONTROL=1 leaves the archive available."""
import os
import signal
import threading
import time

from harness import IS_CONTROL, expect, run_case, run_required, start_process, stop_members
from lib_operator import append_until_removed, start_cluster_with_gateways

PRODUCER_COUNT, APPEND_COUNT = 12, 500


def send_new_append(server, index, results):
    results.append(server.send_request("/v1/events", b"scan", {"Idempotency-Key": f"new-{index}"}))


def check_other_clients_are_not_refused():
    cluster, (gateway, other_gateway) = start_cluster_with_gateways()
    stop_members([other_gateway], signal.SIGTERM)
    cluster.members.remove(other_gateway)
    commands = [("bin/send_backlog", gateway.address, f"depot-{number}") for number in range(PRODUCER_COUNT)]
    for command in commands:
        run_required(*command)
    append_until_removed(cluster, gateway, total_mebibytes=3)
    stop_members(cluster.members, signal.SIGTERM)  # Empties the caches in memory.
    cluster.start_until_ready()
    if not IS_CONTROL:
        os.rename("archive", "archive-unmounted")
    for command in commands:
        start_process("producers.log", *command)

    results = []
    threads = [threading.Thread(target=send_new_append, args=(gateway, index, results)) for index in range(APPEND_COUNT)]
    for thread in threads:
        thread.start()
        time.sleep(0.04)
    for thread in threads:
        thread.join()
    failures = [result for result in results if result[0] not in (200, 201)]
    expect(not failures, f"{len(failures)} of {APPEND_COUNT} new appends of another client failed: {failures[:1]}")
    return f"all {APPEND_COUNT} new appends were stored"


run_case(check_other_clients_are_not_refused, go_programs=["send_backlog"])
