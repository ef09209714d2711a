#!/usr/bin/env -S python3 -B
"""Steps: examples/python/depot.py, or with UPLOADER=node examples/node/depot.mjs, uploads 1,000 scans of 4 KB to a healthy cluster
over an uplink of 800 kbit/s. The file needs about 45 s on that link. Run this case from the project's root.
Expected: every scan is stored within 110 s (the uploaders store each scan "through timeouts").
With CONTROL=1 the link has 2 Mbit/s, so that one request takes less than the examples' timeout of 30 s."""
import os
import sys
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, get_last_line, poll_until, run_case, start_process
from lib_user import SLOW_LINK_GROUP_ID, create_signed_scans, limit_link_rate, read_lines, write_lines

EXAMPLES_DIRECTORY = os.environ.setdefault("EXAMPLES_DIRECTORY", os.path.abspath("examples"))
COMMANDS = {"python": [sys.executable, "-B", f"{EXAMPLES_DIRECTORY}/python/depot.py"], "node": ["node", f"{EXAMPLES_DIRECTORY}/node/depot.mjs"]}


def check_upload_finishes():
    cluster, scans = Cluster(), create_signed_scans(1000)
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    write_lines("scans.jsonl", scans)
    limit_link_rate("2mbit" if IS_CONTROL else "800kbit")
    uploader = start_process("uploader.log", *COMMANDS[os.environ.get("UPLOADER", "python")], "scans.jsonl", group=SLOW_LINK_GROUP_ID,
                             env=os.environ | {"QUORLOG_URLS": f"http://{gateway.ip}:7401"})
    poll_until(lambda: uploader.poll() is not None, 45)
    early_count = len(read_lines(cluster))
    poll_until(lambda: uploader.poll() is not None, 65)
    stored, log_text = read_lines(cluster), Path("uploader.log").read_text()
    expect(uploader.poll() == 0 and stored == scans, f"{early_count} of {len(scans)} scans were stored after 45 s and {len(stored)} after 110 s, "
                                                     f"with {log_text.count('retrying')} retries: {get_last_line(log_text)}")
    return f"all {len(scans)} scans are stored"


run_case(check_upload_finishes)
