#!/usr/bin/env -S python3 -B
"""Steps: the log is trimmed in 150 small steps. Meanwhile readers ask a follower for a key from an offset that no trim reaches, with an `until` that has passed before that offset.
With CONTROL=1 the reads have no `until`.
Expected (docs/trim.md): only a read below the start gets 410 `trimmed`. These reads get an empty page."""
import datetime
import json
import threading

from harness import IS_CONTROL, Cluster, expect, require, run_case, wait_until

TRIM_COUNT = 150


def check_read_above_start():
    cluster = Cluster()
    follower = cluster.add_member("follower")
    leader = cluster.start_until_ready().find_leader()
    until = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    leader.append_events("old", TRIM_COUNT + 10)
    line = {"request_id": "retained", "events": [{"key_text": "other", "data_text": "data"}] * 10_000}
    wait_until(lambda: b'"offset"' in leader.send_request("/v1/appends", json.dumps(line).encode())[1], "the retained append")
    path = f"/v1/events?key=parcel&from={TRIM_COUNT + 5}" + ("" if IS_CONTROL else f"&until={until}")
    is_finished, failures, page_counts = threading.Event(), [], []

    def read_pages():
        page_count = 0
        while not is_finished.is_set():
            status_code, body = follower.send_request(path)
            page_count += status_code == 200
            if status_code == 410:
                failures.append(json.loads(body))
        page_counts.append(page_count)

    readers = [threading.Thread(target=read_pages) for _ in range(4)]
    for reader in readers:
        reader.start()
    for offset in range(1, TRIM_COUNT + 1):
        wait_until(lambda: leader.send_request("/v1/trim", json.dumps({"before_offset": offset}).encode())[0] == 200, f"the trim before offset {offset}")
    is_finished.set()
    for reader in readers:
        reader.join()
    require(sum(page_counts) > 0, "no read succeeded")
    expect(not failures, f"{len(failures)} reads from offset {TRIM_COUNT + 5} got 410, such as {failures[:1]}")
    return f"{sum(page_counts)} reads got a page"


run_case(check_read_above_start)
