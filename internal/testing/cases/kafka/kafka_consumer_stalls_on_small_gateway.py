#!/usr/bin/env -S python3 -B
"""Steps: the log has 6,000 JSON events of 2 KB, each its own append. kcat, with its default settings, consumes the topic from the beginning
through a gateway with --memory-limit 128MiB, the documented size. Meanwhile an HTTP client reads a page from that gateway.
With CONTROL=1 the gateway has 256 MiB.
Expected: kcat prints all events within 30 s, and the HTTP read succeeds (docs/cli.md, Memory and CPU limits)."""
import json
import random
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, get_last_line, poll_until, require, run_case, start_process, wait_until

EVENT_COUNT, EVENT_BYTES = 6000, 2000


def create_line(index):
    stops = [{"depot": f"depot-{random.randrange(200)}", "status": random.choice(["arrived", "departed", "sorted"]), "carrier": "Mirova Freight"}
             for _ in range(EVENT_BYTES // 75)]
    return json.dumps({"request_id": f"scan-{index}", "events": [{"topic": "scans", "data_json": {"parcel": index, "route": stops}}]})


def check_consumer_gets_all_events():
    require(shutil.which("kcat"), "kcat is not on PATH")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    gateway.flags += ["--memory-limit", "256MiB" if IS_CONTROL else "128MiB"]
    cluster.start_until_ready()
    wait_until(lambda: gateway.get_status().get("feature_level", 0) >= 2, "feature level 2")
    status_code, body = gateway.send_request("/v1/appends", "\n".join(map(create_line, range(EVENT_COUNT))).encode())
    require(status_code == 200 and body.count(b'"offset"') == EVENT_COUNT, f"the upload got {status_code}: {body[-200:]}")
    with open("offsets", "w") as output:
        consumer = start_process("kcat.log", "kcat", "-b", gateway.kafka_address, "-C", "-t", "scans", "-o", "beginning", "-e", "-u", "-f", "%o\n", stdout=output)
    time.sleep(2)
    http_results = []
    for _ in range(3):
        start_time = time.monotonic()
        status_code = gateway.send_request("/v1/events?from=0&limit=1000")[0]
        http_results.append((status_code, round(time.monotonic() - start_time, 1)))
    poll_until(lambda: consumer.poll() is not None, 30)
    consumed_count = len(set(Path("offsets").read_text().split()))
    summary = (f"kcat printed {consumed_count} of {EVENT_COUNT} events (last message: {get_last_line(Path('kcat.log').read_text())!r}); "
               f"the HTTP reads had the status codes and seconds {http_results}")
    expect(consumed_count == EVENT_COUNT and all(status_code == 200 for status_code, _ in http_results), summary)
    return summary


run_case(check_consumer_gets_all_events)
