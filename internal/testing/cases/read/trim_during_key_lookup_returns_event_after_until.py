#!/usr/bin/env -S python3 -B
"""Steps: in each of 40 rounds, a key gets one event after a time T, behind events of another key. Readers ask gateways for that key with `until` T,
while a trim removes the events of the round. With CONTROL=1 each trim stops at the first event of the round.
Expected (docs/api.md): a page ends before the first event at or after `until`, so it is empty. A read that the trim overtakes may get 410 instead."""
import datetime
import json
import threading

from harness import IS_CONTROL, Cluster, expect, require, run_case, wait_until

ROUND_COUNT, FILLER_COUNT, READS_BEFORE_TRIM = 40, 1500, 16


def append_events(server, request_id, key, event_count):
    """Return the first offset."""
    line = json.dumps({"request_id": request_id, "events": [{"key_text": key, "data_text": "data"}] * event_count}).encode()

    def send_line():
        status_code, body = server.send_request("/v1/appends", line)
        return status_code == 200 and b'"offset"' in body and json.loads(body)
    return wait_until(send_line, f"the receipt of {request_id}")["offset"]


def read_until_finished(server, path, is_finished, pages):
    while not is_finished.is_set():
        if page := server.get_json(path):
            pages.append(page)


def check_pages_end_before_until():
    cluster = Cluster()
    cluster.add_member("follower")  # It has the key index.
    gateways = [cluster.add_member("gateway", f"gateway-{number}") for number in range(2)]
    leader = cluster.start_until_ready().find_leader()
    page_count = 0
    for number in range(ROUND_COUNT):
        first_offset = append_events(leader, f"before-{number}", "other", FILLER_COUNT)
        until = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        until_offset = append_events(leader, f"after-{number}", "other", FILLER_COUNT)
        append_events(leader, f"parcel-{number}", "parcel", 1)
        last_offset = append_events(leader, f"last-{number}", "other", FILLER_COUNT)
        path, is_finished, pages = f"/v1/events?key=parcel&from={first_offset}&until={until}", threading.Event(), []
        readers = [threading.Thread(target=read_until_finished, args=(gateway, path, is_finished, pages)) for gateway in gateways * 4]
        for reader in readers:
            reader.start()
        wait_until(lambda: len(pages) >= READS_BEFORE_TRIM, "the first pages")
        trim = json.dumps({"before_offset": first_offset if IS_CONTROL else last_offset}).encode()
        wait_until(lambda: leader.send_request("/v1/trim", trim)[0] == 200, "the trim")
        is_finished.set()
        for reader in readers:
            reader.join()
        wrong_pages = [page for page in pages if page["events"]]
        expect(not wrong_pages, f"in round {number}, a read with until={until}, which is offset {until_offset}, got {wrong_pages[:1]}")
        page_count += len(pages)
    require(page_count > 0, "no read succeeded")
    return f"all {page_count} pages were empty"


run_case(check_pages_end_before_until)
