#!/usr/bin/env -S python3 -B
"""Steps: a Go Producer and an idempotent Kafka producer each append one event and are then idle, until the voters have only summaries
of those request IDs. The archive goes down. Each producer then appends a new event on its first connection. With CONTROL=1 the archive stays available.
Expected (docs/archived-index.md): both continue."""
from harness import IS_CONTROL, expect, run_case
from lib_appends import start_idle_producers_of_summarized_appends, stop_archive

KINDS = ["producer", "kafka"]


def check_new_appends_succeed():
    _, producers = start_idle_producers_of_summarized_appends(KINDS)
    if not IS_CONTROL:
        stop_archive()
    errors = {kind: error for kind in KINDS if (error := producers.append_event(kind, f"{kind}-2"))}
    expect(not errors, f"connected producers cannot append: {errors}")
    return "the new appends of both producers were acknowledged"


run_case(check_new_appends_succeed, go_programs=["producers"])
