#!/usr/bin/env -S python3 -B
"""Steps: under v0.4.0, one append has an event in `__consumer_offsets`, one in each of 999 other topics, and then a payment. The cluster is upgraded.
An admin creates the payment's topic as a versioned one, and a producer appends a second payment.
Expected: the creation is refused, and a read of the topic returns both payments.
With CONTROL=1 there are 998 other topics, so v0.4.0 registers the payment's."""
import json
import os
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, stop_members, wait_until
from lib_known import set_voter_count

PREVIOUS_RELEASE = "2686494"


def check_payment_is_kept():
    cluster = set_voter_count(Cluster(), 1)
    voter = cluster.voters[0]
    voter.executable = os.path.abspath(f"bin/quorlog-{PREVIOUS_RELEASE}")
    cluster.start_until_ready()
    topics = ["__consumer_offsets", *(f"scans-{index}" for index in range(998 if IS_CONTROL else 999)), "payments"]
    body = json.dumps({"request_id": "first", "events": [{"topic": topic, "data_text": "first"} for topic in topics]})
    wait_until(lambda: b'"offset"' in voter.send_request("/v1/appends", body)[1], "the append")
    stop_members([voter], signal.SIGTERM)
    voter.executable = QUORLOG
    voter.start_process()
    wait_until(lambda: voter.get_status().get("feature_level", 0) >= 5, "feature level 5")
    creation = run_command(QUORLOG, "topics", "create", "payments", "--versioned", "--servers", cluster.servers)
    expect("version_conflict" in creation.stderr, f"the creation exited with {creation.returncode}: {creation.stderr}")
    require(run_command(QUORLOG, "append", "--topic", "payments", "second", "--servers", cluster.servers).returncode == 0, "the second append failed")
    offsets = [event["offset"] for event in voter.read_events("from=0&topic=payments")]
    expect(offsets == [len(topics) - 1, len(topics)], f"the read of the topic returned the offsets {offsets}")
    return "the topic is not versioned, and has both payments"


run_case(check_payment_is_kept, revisions=[PREVIOUS_RELEASE])
