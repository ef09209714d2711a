#!/usr/bin/env -S python3 -B
"""Steps: an idempotent Kafka producer appends one event and is then idle, until the voters have only a summary of that request ID.
Its gateway restarts, and the archive goes down. It then appends a new event. With CONTROL=1 the archive stays available.
Expected (docs/archive.md): "appends continue" while the archive is down."""
import signal

from harness import IS_CONTROL, expect, run_case, stop_members, wait_until
from lib_appends import start_idle_producers_of_summarized_appends, stop_archive


def check_new_append_succeeds():
    gateway, producers = start_idle_producers_of_summarized_appends(["kafka"])
    stop_members([gateway], signal.SIGKILL)
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    if not IS_CONTROL:
        stop_archive()
    error = producers.append_event("kafka", "kafka-2")
    expect(not error, f"the reconnected producer got: {error}")
    return "the new append was acknowledged"


run_case(check_new_append_succeeds, go_programs=["producers"])
