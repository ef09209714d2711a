#!/usr/bin/env -S python3 -B
"""Steps: one period has an event with the key `a`, and the next has 5,000 with the key `b` and then the first event of the topic `refunds`. The first
period is read with the key `a`, and with that topic.
Expected: each read's next_offset is the first offset of the second period, so that a reader with another filter can continue there.
With CONTROL=1 the reads have no filter."""
import time

from harness import IS_CONTROL, Cluster, expect, require, run_case
from lib_known import set_voter_count
from lib_reads import append_lines


def check_period_ends_at_until():
    cluster = set_voter_count(Cluster(), 1)
    follower = cluster.add_member("follower")
    voter = cluster.start_until_ready().voters[0]
    append_lines(voter, [("first", [{"key_text": "a", "data_text": "x"}])])
    time.sleep(0.01)
    for index in range(50):
        append_lines(voter, [(f"second-{index}", [{"key_text": "b", "data_text": "x"}] * 100)])
    append_lines(voter, [("last", [{"key_text": "a", "topic": "refunds", "data_text": "x"}])])
    until = voter.read_events("from=1&limit=1")[0]["timestamp"]

    def find_wrong_ends():
        pages = {query: follower.get_json(f"/v1/events?consistency=leader&until={until}&{query}") for query in (["from=0"] if IS_CONTROL else ["key=a", "topic=refunds"])}
        require(all(page.get("until_reached") for page in pages.values()), f"the pages are {pages}")
        return {query: page["next_offset"] for query, page in pages.items() if page["next_offset"] != 1}

    wrong_ends = {}
    for _ in range(30):  # The key index follows the log with a delay.
        wrong_ends |= find_wrong_ends()
        time.sleep(0.1)
    expect(not wrong_ends, f"next_offset is {wrong_ends}, expected 1")
    return "each read ended at offset 1"


run_case(check_period_ends_at_until)
