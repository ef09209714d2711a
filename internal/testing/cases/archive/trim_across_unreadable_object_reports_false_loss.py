#!/usr/bin/env -S python3 -B
"""Steps: a topic gets one event, the log gets 60 others, and the topic gets a second one. An archived object between the two is missing while a trim removes
the first event. A reader without a cursor, which has read that event, continues at offset 1.
Expected (docs/trim.md): a read of a topic works from any offset after which no event of it was removed. With CONTROL=1 no object is missing."""
import glob
import os

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, run_case, wait_until
from lib_kafka import append_lines, run_cli
from lib_trim import append_large_events


def check_reader_continues():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"]).start_until_ready()
    server = cluster.voters[0]
    wait_until(lambda: all(voter.get_status().get("feature_level", 0) >= 5 for voter in cluster.voters), "feature level 5")
    append_lines(cluster, "refunds", ["first"])
    append_large_events(server, "scan", 60)
    append_lines(cluster, "refunds", ["second"])
    cluster.wait_until_archived(max(append_large_events(server, "later-scan", 60)) + 1)
    wait_until(lambda: all(voter.get_status()["archive"]["local_start_offset"] > 61 for voter in cluster.voters), "the removal of the local segments")
    paths = sorted(glob.glob("archive/*/objects/*/*"))
    hidden_paths = [] if IS_CONTROL else [paths[len(paths) // 4]]
    for path in hidden_paths:
        os.rename(path, "hidden")
    run_cli(cluster, "trim", "--before", 61)
    for path in hidden_paths:
        os.rename("hidden", path)
    status_code = wait_until(lambda: (code := server.send_request("/v1/events?topic=refunds&from=1")[0]) in (200, 410) and code, "an answer to the read")
    require(server.get_status()["start_offset"] == 61, "the log does not start at offset 61")
    expect(status_code == 200, "the read from offset 1 got 410, although the topic has lost only offset 0")
    return "the reader continued"


run_case(check_reader_continues)
