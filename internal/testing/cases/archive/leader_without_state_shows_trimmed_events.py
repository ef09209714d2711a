#!/usr/bin/env -S python3 -B
"""Steps: a trim removes the first segment of a log without an archive. Two of three voters restart without the files of their replicated state,
and cannot copy the leader's, whose key versions are unreadable. That leader confirms a second trim and crashes, and a leader read asks its successor for the last trimmed event.
The former leader then returns intact.
Expected (docs/trim.md): once `trim` has returned, no leader read shows a trimmed event. The state returns with the former leader. With CONTROL=1 the files stay."""
import json
import signal

from harness import IS_CONTROL, Cluster, expect, poll_until, run_case, stop_members, wait_until
from lib_known import set_voter_count
from lib_trimmed_state import expect_state, send_request, store_state_and_trim


def check_trimmed_event_stays_hidden():
    cluster = set_voter_count(Cluster(), 3).start_until_ready()
    cursor, pattern = store_state_and_trim(cluster, 300_000), "versions-" + "?" * 16
    wait_until(lambda: all(any(voter.data_directory.glob(pattern)) for voter in cluster.voters), "the files of key versions")
    first = cluster.find_leader()
    others = [voter for voter in cluster.voters if voter is not first]
    contents = {path: path.read_bytes() for path in first.data_directory.glob(pattern)}
    for path, content in contents.items():
        path.write_bytes(content[:100] + bytes([content[100] ^ 1]) + content[101:])
    for voter in others:
        stop_members([voter], signal.SIGTERM)
        for path in [] if IS_CONTROL else [voter.data_directory / "logstate", *voter.data_directory.glob(pattern)]:
            path.unlink()
        voter.start_process()
        wait_until(lambda: voter.try_append(5), f"an append through {voter.name}")
    receipts = [wait_until(lambda: voter.try_append(5), f"an append through {voter.name}") for voter in cluster.voters]
    start_offset = max(receipts[-1])
    trim = json.dumps({"before_offset": start_offset, "pass_cursors": ["billing"]})
    wait_until(lambda: send_request(first, "POST", "/v1/trim", trim)[1].get("start_offset") == start_offset, "the second trim")
    stop_members([first], signal.SIGKILL)
    successor = wait_until(lambda: next((voter for voter in others if voter.get_status().get("state") == "leader"), None), "a successor")
    path = f"/v1/events?from={start_offset - 1}&limit=1&consistency=leader"
    status_code = wait_until(lambda: successor.send_request(path)[0], "an answer to the read")
    expect(status_code != 200, f"a leader read showed the event before the start {start_offset}")
    for file_path, content in contents.items():
        file_path.write_bytes(content)
    first.start_process()
    expect(poll_until(lambda: successor.send_request(path)[0] == 410, 60), "the read gets no 410 after the return of the state")
    expect_state(cluster, cursor, "after the return of the former leader")
    return f"the read got {status_code}, and 410 once the state had returned"


run_case(check_trimmed_event_stays_hidden)
