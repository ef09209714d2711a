#!/usr/bin/env -S python3 -B
"""Steps: in a healthy cluster, `quorlog tail --since FUTURE` is suspended for 18 s (Ctrl-Z, `docker pause`), and then continued.
Expected (docs/cli.md): "`tail` waits for a future time", so it prints the first event after that time.
CONTROL=1 suspends a tail with --from 1 instead."""
import datetime
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, poll_until, run_case, start_process
from lib_kafka import create_cluster


def check_tail():
    cluster = create_cluster(1, 1).start_until_ready()
    cluster.gateways[0].append_events("before", 1)
    since = (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=23)).isoformat()
    flags = ["--from", 1] if IS_CONTROL else ["--since", since]
    # After SIGCONT, the expired deadline races with the server's answer, so one tail may pass by chance.
    tails = {Path(f"tail-{index}.log"): start_process(f"tail-{index}.log", QUORLOG, "tail", "--servers", cluster.servers, *flags) for index in range(8)}
    time.sleep(2)
    for signal_number, seconds in ((signal.SIGSTOP, 18), (signal.SIGCONT, 4)):
        for tail in tails.values():
            tail.send_signal(signal_number)
        time.sleep(seconds)
    cluster.gateways[0].append_events("after", 1)
    poll_until(lambda: all("after-0" in output.read_text() or tail.poll() is not None for output, tail in tails.items()), 30)
    for output, tail in tails.items():
        expect("after-0" in output.read_text(), f"{output} has {output.read_text()!r}, and its tail has exit code {tail.poll()}")
    return "tail outlasted its suspension"


run_case(check_tail)
