#!/usr/bin/env -S python3 -B
"""Steps: the key `parcel` has three events in an intact object of the archive, and a later one in an object that is lost.
`quorlog tail --key parcel --until T` and /v1/tail request that key, with T in an intact object before the lost one.
Expected: "Only its events and request IDs fail" (docs/archive.md), so both deliver the three events, as `read` and a tail without `until` do.
With CONTROL=1 no object is lost."""
from pathlib import Path

from harness import QUORLOG, expect, poll_until, require, run_case, start_process
from lib_lost_key_object import start_cluster_with_lost_object


def check_intact_events_stay_readable():
    cluster, gateway, before_time, _, _ = start_cluster_with_lost_object()
    command = [QUORLOG, "tail", "--servers", cluster.servers, "--timeout", "2s", "--from", 0, "--key", "parcel"]
    commands = {"tail": command, "tail-until": [*command, "--until", before_time],
                "stream-until": ["curl", "-sN", f"http://{gateway.ip}:7401/v1/tail?from=0&key=parcel&encoding=text&until={before_time}"]}
    for name, arguments in commands.items():
        start_process(f"{name}.err", *arguments, stdout=open(f"{name}.out", "a"))

    def count_events():
        return {name: sum("first" in line for line in Path(f"{name}.out").read_text().splitlines()) for name in commands}

    poll_until(lambda: set(count_events().values()) == {3}, 60)
    require(count_events()["tail"] == 3, "the tail without until lacks events")
    expect(set(count_events().values()) == {3}, f"event counts {count_events()}, expected 3 each: {Path('tail-until.err').read_text()[:200]}")
    return "each tail delivered the 3 intact events"


run_case(check_intact_events_stay_readable)
