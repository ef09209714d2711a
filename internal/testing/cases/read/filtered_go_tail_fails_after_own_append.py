#!/usr/bin/env -S python3 -B
"""Steps: on a healthy cluster, a Go program tails the topic scans, and appends an invoice for each scan through the same Client.
A depot appends about 100 scans a second.
Expected: the tail returns every scan without an error.
Control: the program appends through a second Client."""
import json
import random
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, start_process

SCAN_COUNT = 1000


def check_tail_continues():
    cluster = Cluster()
    cluster.add_member("gateway"), cluster.add_member("follower")
    cluster.start_until_ready()
    program = subprocess.Popen(["bin/transform_events", cluster.servers, str(SCAN_COUNT), "separate" if IS_CONTROL else "shared"], stdout=subprocess.PIPE)
    depot = start_process("depot.log", QUORLOG, "append", "--servers", cluster.servers, "--topic", "scans", stdin=subprocess.PIPE, bufsize=0)
    for index in range(SCAN_COUNT):
        depot.stdin.write(f"scan-{index}\n".encode())
        time.sleep(random.expovariate(100))
    depot.stdin.close()
    result = json.loads(program.communicate(timeout=50)[0])
    expect("error" not in result, f"the program stopped after {result['processed_count']} of {SCAN_COUNT} scans: {result.get('error')}")
    return f"the program processed {result['processed_count']} scans"


run_case(check_tail_continues, go_programs=["transform_events"])
