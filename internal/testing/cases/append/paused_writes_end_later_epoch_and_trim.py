#!/usr/bin/env -S python3 -B
"""Steps: a voter that does not lead is paused. Over HTTP it gets the start of one writer, the deletion of another and a trim, whose senders stop waiting
and keep their connections. Through the leader, both writers then start an epoch, and a shorter trim succeeds. The first voter resumes 2 s later.
Expected: it refuses all three writes, so the epochs and the start of the log stay.
Control: the voter is not paused, and answers before the later writes."""
import json
import signal
import time

from harness import IS_CONTROL, Cluster, expect, require, run_case, signal_members


def start_request(member, method, path, body=None):
    connection = member.create_connection(30)
    connection.request(method, path, body and json.dumps(body))
    return connection


def check_later_writes_stay():
    cluster = Cluster().start_until_ready()
    leader = cluster.find_leader()
    leader.append_events("payment", 10)
    paused = next(voter for voter in cluster.voters if voter is not leader)
    if not IS_CONTROL:
        signal_members([paused], signal.SIGSTOP)
    abandoned = [start_request(paused, "POST", "/v1/writers/billing"), start_request(paused, "DELETE", "/v1/writers/refunds"),
                 start_request(paused, "POST", "/v1/trim", {"before_offset": 1 if IS_CONTROL else 10})]

    def read_answers():
        return [connection.getresponse().status for connection in abandoned]

    def read_state():
        return leader.get_json("/v1/writers")["writers"], json.loads(leader.send_request("/v1/trim", '{"before_offset": 0, "dry_run": true}')[1])["start_offset"]

    status_codes = read_answers() if IS_CONTROL else None
    for path, body in [("/v1/writers/billing", None), ("/v1/writers/refunds", None), ("/v1/trim", {"before_offset": 2})]:
        require(start_request(leader, "POST", path, body).getresponse().status == 200, f"the later POST {path} failed")
    expected = read_state()
    time.sleep(2)  # The pause must exceed the socket delay of 1 s that a member permits.
    signal_members([paused], signal.SIGCONT)
    status_codes = status_codes or read_answers()
    expect((actual := read_state()) == expected, f"the abandoned writes got {status_codes}; the writers and the start were {expected}, and are now {actual}")
    return f"the earlier writes got {status_codes}, and the later ones stayed"


run_case(check_later_writes_stay)
