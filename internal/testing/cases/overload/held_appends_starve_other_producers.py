#!/usr/bin/env -S python3 -B
"""Steps: on an otherwise idle cluster, one HTTP producer sends 40 small requests a second to /v1/appends of a gateway, each with `after` set
to its preceding request ID. Its first append was lost, so all of them wait for a predecessor. Another producer sends one plain append a second
to the same gateway.
Expected: one producer's held appends do not delay other producers, so each plain append gets its receipt within 1 s.
With CONTROL=1 the first append is not lost."""
import itertools
import json
import threading
import time

from harness import IS_CONTROL, Cluster, expect, run_case

REQUESTS_PER_SECOND = 40
PLAIN_APPEND_COUNT = 15


def send_dependent_appends(gateway, stop):
    for index in itertools.count(1):
        line = {"request_id": f"depot-7/{index}", "after_any": f"depot-7/{index - 1}", "events": [{"data_text": "scan"}]}
        threading.Thread(target=gateway.send_request, args=("/v1/appends", json.dumps(line).encode()), daemon=True).start()
        if stop.wait(1 / REQUESTS_PER_SECOND):
            return


def send_plain_append(gateway, index, results):
    start_time = time.monotonic()
    status_code, body = gateway.send_request("/v1/events", b"payment", {"Idempotency-Key": f"depot-8/{index}"})
    results[index] = (status_code, round(time.monotonic() - start_time, 2), body)


def check_other_producer_is_not_delayed():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("warm-up", 3)
    if IS_CONTROL:
        gateway.try_append(10, "depot-7/0")
    stop, results, threads = threading.Event(), {}, []
    threading.Thread(target=send_dependent_appends, args=(gateway, stop), daemon=True).start()
    for index in range(PLAIN_APPEND_COUNT):
        time.sleep(1)
        threads.append(threading.Thread(target=send_plain_append, args=(gateway, index, results)))
        threads[-1].start()
    for thread in threads:
        thread.join()
    stop.set()
    summary = [results[index][:2] for index in range(PLAIN_APPEND_COUNT)]
    errors = [body for status_code, _, body in results.values() if status_code not in (200, 201)]
    expect(not errors and max(seconds for _, seconds in summary) < 1,
           f"{len(errors)} of {PLAIN_APPEND_COUNT} plain appends failed; (status, seconds): {summary}; {errors[:1]}")
    return f"(status, seconds) of the plain appends: {summary}"


run_case(check_other_producer_is_not_delayed)
