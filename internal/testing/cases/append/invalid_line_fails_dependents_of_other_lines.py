#!/usr/bin/env -S python3 -B
"""Steps: one upload has three lines. The first stores scan-1. The second is invalid, and its event's JSON data has an application field
"request_id" with the value scan-1. The third has `after: scan-1`.
Expected: a failed line affects only the lines that name it in `after`, so the third line is stored.
With CONTROL=1 the application field has another name."""
from harness import IS_CONTROL, Cluster, expect, require, run_case
from lib_appends import upload_lines


def check_third_line_is_stored():
    cluster = Cluster().start_until_ready()
    data = {"scan_id" if IS_CONTROL else "request_id": "scan-1", "note": "left at the door"}
    results = upload_lines(cluster.voters[0], [
        {"request_id": "scan-1", "events": [{"data_text": "delivered"}]},
        {"request_id": "note-1", "events": [{"topic": "not a valid topic", "data_json": data}]},
        {"request_id": "payment-1", "after": "scan-1", "events": [{"data_text": "490"}]},
    ])
    require("offset" in results[0] and results[1].get("code") == "invalid_request", f"unexpected results {results}")
    expect("offset" in results[2], f"scan-1 got {results[0]}, but the line with `after: scan-1` got {results[2]}")
    return "the third line was stored"


run_case(check_third_line_is_stored)
