#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail --timeout 3s --since T` waits for a time 10 s ahead, with and without a new cursor. Three voters are killed, and restarted after 16 s.
Expected (docs/cli.md, --timeout): each tail keeps waiting while members answer that they have no leader, and prints only the event after T.
CONTROL=1 leaves the voters running."""
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, poll_until, run_case, start_members, start_process, stop_members
from lib_kafka import create_cluster


def check_tails():
    cluster = create_cluster(1, 1).start_until_ready()
    cluster.gateways[0].append_events("before", 1)
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 10))
    tails = {name: start_process(f"{name}.err", QUORLOG, "tail", "--servers", cluster.servers, "--timeout", "3s", "--since", since, *flags, stdout=open(f"{name}.out", "a"))
             for name, flags in {"plain": [], "cursor": ["--cursor", "billing"]}.items()}
    time.sleep(4)
    stopped_voters = [] if IS_CONTROL else cluster.voters[:3]
    stop_members(stopped_voters)
    time.sleep(16)
    start_members(stopped_voters)
    cluster.gateways[0].append_events("after", 1)
    for name, tail in tails.items():
        poll_until(lambda: tail.poll() is not None or "after-0" in Path(f"{name}.out").read_text(), 60)
        output = Path(f"{name}.out").read_text()
        expect("after-0" in output and "before" not in output, f"the {name} tail printed {output!r} and has exit code {tail.poll()}: {Path(f'{name}.err').read_text()}")
    return "both tails outlasted the outage"


run_case(check_tails)
