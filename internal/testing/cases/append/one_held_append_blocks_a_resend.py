#!/usr/bin/env -S python3 -B
"""Steps: on an otherwise idle cluster, depot 8 uploads 2,000 lines through a gateway. Depot 7 sends one line whose `after` is not in the log,
which the leader holds. Depot 8 then sends its whole upload again, as it must after a lost response, and depot 9 sends one new append.
Expected: one producer's held append does not delay other producers, so every line of the resend is a duplicate, nothing is
refused as `overloaded`, and both requests are answered within 2 s.
With CONTROL=1 depot 7 sends nothing."""
import collections
import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, expect, require, run_case
from lib_appends import upload_lines

LINES = [{"request_id": f"depot-8/{index}", "events": [{"data_text": "scan"}]} for index in range(2000)]
HELD_LINE = {"request_id": "depot-7/2", "after_any": "depot-7/1", "events": [{"data_text": "scan"}]}


def measure_call(function, *arguments):
    start_time = time.monotonic()
    return function(*arguments), round(time.monotonic() - start_time, 2)


def check_resend_is_not_delayed():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    require(all("offset" in result for result in upload_lines(gateway, LINES)), "the first upload failed")
    executor = ThreadPoolExecutor()
    if not IS_CONTROL:
        executor.submit(upload_lines, gateway, [HELD_LINE])
    time.sleep(0.5)
    resend = executor.submit(measure_call, upload_lines, gateway, LINES)
    time.sleep(0.3)
    (status_code, body), append_seconds = measure_call(gateway.send_request, "/v1/events", b"payment", {"Idempotency-Key": "depot-9/1"})
    results, resend_seconds = resend.result()
    counts = dict(collections.Counter(result.get("code", "receipt") for result in results))
    summary = f"the resend took {resend_seconds} s with the results {counts}; the new append took {append_seconds} s and got {status_code} {json.loads(body)}"
    expect(list(counts) == ["receipt"] and status_code in (200, 201) and max(resend_seconds, append_seconds) < 2, summary)
    return summary


run_case(check_resend_is_not_delayed)
