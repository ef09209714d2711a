#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail --cursor billing >> FILE` follows a log that gets 20 events a second. Three voters are killed, and restarted after 14 s.
Expected (docs/cli.md, --timeout): "A running tail keeps waiting while members answer that they have no leader", so it prints the next event and saves its cursor.
CONTROL=1 runs the tail without --cursor."""
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, poll_until, run_case, start_members, start_process, stop_members
from lib_kafka import create_cluster


def check_tail():
    cluster = create_cluster(1, 1).start_until_ready()
    tail = start_process("tail.err", QUORLOG, "tail", "--servers", cluster.servers, *(["--from", 0] if IS_CONTROL else ["--cursor", "billing"]), stdout=open("tail.out", "a"))
    for index in range(50):
        cluster.gateways[0].append_events(f"before-{index}", 1)
        time.sleep(0.05)
    stop_members(cluster.voters[:3])
    poll_until(lambda: tail.poll() is not None, 14)
    start_members(cluster.voters[:3])
    cluster.gateways[0].append_events("after", 1)
    poll_until(lambda: tail.poll() is not None or "after-0" in Path("tail.out").read_text(), 60)
    expect("after-0" in Path("tail.out").read_text(), f"tail exited with {tail.poll()} during the outage: {Path('tail.err').read_text()}")
    expect(IS_CONTROL or poll_until(lambda: cluster.gateways[0].get_json("/v1/cursors/billing").get("next_offset") == 51, 30),
           f"the cursor did not reach offset 51, and tail has exit code {tail.poll()}: {Path('tail.err').read_text()}")
    return "tail outlasted the outage"


run_case(check_tail)
