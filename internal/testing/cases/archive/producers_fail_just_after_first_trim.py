#!/usr/bin/env -S python3 -B
"""Steps: a Go Producer and an idempotent Kafka producer each append one event through a gateway, and the voters restart. A trim removes the whole
log, and both append again at once, before the gateway has had a reason to ask for the log's start. With CONTROL=1 nothing is trimmed.
Expected (docs/trim.md): a producer "is not affected"."""
import signal

from harness import IS_CONTROL, Cluster, are_ready, expect, require, run_case, start_members, stop_members, wait_until
from lib_appends import Producers
from lib_trim import trim_log

KINDS = ["producer", "kafka"]


def check_new_appends_succeed():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    producers = Producers(gateway, gateway)
    for kind in KINDS:
        error = producers.append_event(kind, f"{kind}-1")
        require(not error, f"the first append of {kind} failed: {error}")
    # The next leader does not have these request IDs in its memory.
    stop_members(cluster.voters, signal.SIGTERM)
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.members), "all members to be ready")
    if not IS_CONTROL:
        trim_log(cluster, len(KINDS))
    errors = {kind: error for kind in KINDS if (error := producers.append_event(kind, f"{kind}-2"))}
    expect(not errors, f"producers whose last append was trimmed cannot append: {errors}")
    return "the new appends of both producers were acknowledged"


run_case(check_new_appends_succeed, go_programs=["producers"])
