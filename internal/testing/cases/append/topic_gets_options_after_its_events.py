#!/usr/bin/env -S python3 -B
"""Steps: one append has events of 1,010 new topics, of which the first 1,000 are registered. An admin creates one of the others as a
versioned topic, one with dense offsets, and an unused name with both options.
Expected: the first two are refused, because their events have neither versions nor dense offsets. The third is created.
With CONTROL=1, the last ten events are in a second append."""
import json

from harness import IS_CONTROL, QUORLOG, expect, run_case, run_command, wait_until
from lib_kafka import create_cluster


def check_creation():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 4 for member in cluster.members), "feature level 4")
    for indexes in (range(1000), range(1000, 1010)) if IS_CONTROL else (range(1010),):
        events = [{"topic": f"depot-{index}", "key_text": "parcel", "data_text": "scan"} for index in indexes]
        body = json.dumps({"request_id": f"scans-{indexes[0]}", "events": events})
        wait_until(lambda: b'"offset"' in cluster.gateways[0].send_request("/v1/appends", body)[1], "the append")

    def create_topic(*arguments):
        return run_command(QUORLOG, "topics", "create", *arguments, "--servers", cluster.servers, "--timeout", "60s")
    for topic, option in (("depot-1005", "--versioned"), ("depot-1006", "--dense-offsets")):
        result = create_topic(topic, option)
        expect("may have events" in result.stderr, f"`topics create {topic} {option}` printed {result.stdout} {result.stderr}, expected a refusal")
    expect(not (error := create_topic("unused", "--versioned", "--dense-offsets").stderr), f"an unused name was refused: {error}")
    return "only the unused name gets the options"


run_case(check_creation)
