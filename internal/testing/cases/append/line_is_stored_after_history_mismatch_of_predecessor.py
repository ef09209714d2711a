#!/usr/bin/env -S python3 -B
"""Steps: a worker stores `result-1` with a cursor move. The cluster is restored from its archive. The worker, which names no cluster_id,
repeats that line, followed by a line with `after_any` and one with `after`, which both name `result-1`. The first line gets `history_mismatch`.
With CONTROL=1 the first line fails for another reason, a request ID conflict.
Expected (docs/api.md, "Order"): both dependent lines get `predecessor_missing`, and neither is stored."""
import json

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, run_case, stop_members, wait_until
from lib_failover import start_successor
from lib_kafka import run_cli


def upload_lines(server, *lines):
    """Return each line's error code, or "receipt", once no line has a temporary error."""
    def send_lines():
        status_code, body = server.send_request("/v1/appends", "".join(json.dumps(line) + "\n" for line in lines).encode())
        codes = [json.loads(line).get("code", "receipt") for line in body.splitlines()] if status_code == 200 else []
        return not {"no_quorum", "overloaded", "outcome_unknown"} & set(codes) and codes
    return wait_until(send_lines, "the results of an upload")


def build_line(request_id, data="data", **fields):
    return {"request_id": request_id, "events": [{"data_text": data}], **fields}


def check_dependent_lines():
    old = Cluster("production", create_archive_flags()).start_until_ready()
    old.voters[0].append_events("claim", 2)
    run_cli(old, "cursors", "set", "worker", 0)
    first_line = build_line("result-1", move_cursor="worker:0:1")
    require(upload_lines(old.voters[0], first_line) == ["receipt"], "the first line got no receipt")
    old.wait_until_archived(3)
    stop_members(old.voters)
    server = start_successor(create_archive_flags(), "--archive", "archive").voters[0]

    codes = upload_lines(server, build_line("result-1", "other data") if IS_CONTROL else first_line,
                         build_line("with-after-any", after_any="result-1"), build_line("with-after", after="result-1"))
    require(codes[0] == ("request_id_conflict" if IS_CONTROL else "history_mismatch"), f"the lines got {codes}")
    stored_ids = [request_id for request_id in ("with-after-any", "with-after") if server.get_json(f"/v1/requests/{request_id}")]
    expect(codes[1:] == ["predecessor_missing"] * 2 and not stored_ids, f"the lines got {codes}, and the log has the dependent lines {stored_ids}")
    return f"the lines got {codes}"


run_case(check_dependent_lines)
