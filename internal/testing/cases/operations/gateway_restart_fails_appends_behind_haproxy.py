#!/usr/bin/env -S python3 -B
"""Steps: 8 producers append through an HAProxy that checks /readyz, as docs/operations.md advises. Each of two gateways, which have the default
--drain-timeout, gets SIGTERM in turn, and starts again after 4 s, as a new pod or a rebooted host does.
Expected: no append fails, because one gateway is always ready. With CONTROL=1, no gateway restarts."""
import os
import signal
import time

from harness import IS_CONTROL, expect, run_case, stop_members, wait_until
from lib_balancer import Producers, start_haproxy
from lib_kafka import create_cluster

DOWN_SECONDS = 4


def wait_until_used(gateway):
    wait_until(lambda: gateway.get_status().get("appends", {}).get("acknowledged_by_wait_us"), f"HAProxy to use {gateway.name}")


def check_no_append_fails():
    del os.environ["QUORLOG_DRAIN_TIMEOUT"]
    cluster = create_cluster(2).start_until_ready()
    producers, exit_durations = Producers(start_haproxy(cluster.gateways), 8), []
    for gateway in cluster.gateways:
        wait_until_used(gateway)
    for gateway in [] if IS_CONTROL else cluster.gateways:
        start_time = time.monotonic()
        stop_members([gateway], signal.SIGTERM)
        exit_durations.append(round(time.monotonic() - start_time, 2))
        time.sleep(DOWN_SECONDS)
        gateway.start_process()
        wait_until_used(gateway)
    failures = producers.stop_and_count_failures()
    summary = (f"{failures.total()} of {len(producers.status_codes)} appends failed {dict(failures)}; longest wait {producers.max_seconds:.2f} s; "
               f"the gateways exited {exit_durations} s after SIGTERM")
    expect(not failures, summary)
    return summary


run_case(check_no_append_fails)
