#!/usr/bin/env -S python3 -B
"""Steps: `voters assign` gives a running voter's slot to a second process. The operator decides to keep the original, which still runs, and assigns it again.
A request with the generation from before both changes arrives last.
Expected: the original says that it is a learner, and gets its slot back with every event. The delayed request is refused."""
import contextlib
import json

from harness import Cluster, expect, list_warnings, poll_until, run_case


def put_assignment(voter, slot, body):
    with contextlib.closing(voter.create_connection()) as connection:
        connection.request("PUT", f"/v1/voters/{slot}", json.dumps(body))
        response = connection.getresponse()
        return response.status, json.loads(response.read())


def check_original_returns():
    cluster = Cluster().start_until_ready()
    leader = cluster.find_leader()
    acknowledged = leader.append_events("before", 10)
    original = next(voter for voter in cluster.voters if voter is not leader)
    slot = cluster.voters.index(original)
    first_generation = leader.get_status()["assignments"][slot]["generation"]
    replacement = cluster.replace_voter(original)
    acknowledged |= replacement.append_events("meanwhile", 10)
    expect(poll_until(lambda: "is a learner" in str(list_warnings([original])), 10), f"the original warns {list_warnings([original])}")
    expect(not original.is_ready(), "the original is ready without a slot")

    request = {"if_generation": leader.get_status()["assignments"][slot]["generation"], "address": original.address}
    expect(poll_until(lambda: put_assignment(replacement, slot, request)[0] == 200, 20), f"the last response is {put_assignment(leader, slot, request)}")
    original.expect_events(acknowledged, "after the original returned")
    status_code, body = put_assignment(leader, slot, {"if_generation": first_generation, "address": replacement.address})
    expect(status_code == 412 and body["code"] == "version_conflict", f"the delayed request got {status_code} {body}")
    expect(poll_until(lambda: original.is_ready() and not replacement.is_ready(), 10), "the original is not the only ready process")
    return "the original has its slot again"


run_case(check_original_returns)
