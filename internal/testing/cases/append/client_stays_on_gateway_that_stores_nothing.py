#!/usr/bin/env -S python3 -B
"""Steps: the path from the only gateway to the voters drops full-sized TCP packets, as with a wrong MTU. The gateway keeps its leader, and answers
each large append with outcome_unknown. `quorlog append` knows only that gateway, and uploads 20 events over 4 s after its first receipt.
Expected: the client moves to a voter and stays there, as that of v0.3.0 does. Each event is stored once and in order.
Control: no packet is dropped."""
import os
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, drop_packets, expect, poll_until, run_case, run_required, start_process
from lib_kafka import create_cluster


def check_client_leaves_gateway():
    run_required("ip", "link", "set", "lo", "mtu", 1500)
    cluster = create_cluster(1).start_until_ready()
    gateway, leader = cluster.gateways[0], cluster.find_leader()
    if not IS_CONTROL:
        drop_packets(f"ip saddr {gateway.ip} ip daddr {{ {', '.join(voter.ip for voter in cluster.voters)} }} ip protocol tcp ip length > 1400")
    lines = [os.urandom(2000).hex() for _ in range(21)]
    upload = start_process("append.log", QUORLOG, "append", "--servers", gateway.address, stdin=subprocess.PIPE, text=True)

    def send_lines(selected, interval_seconds):
        for line in selected:
            print(line, file=upload.stdin, flush=True)
            time.sleep(interval_seconds)

    send_lines(lines[:1], 0)
    expect(poll_until(lambda: leader.get_status()["end_offset"] == 1, 12), "the first event was not stored within the command's timeout of 10 s")
    send_lines(lines[1:], 0.2)
    expect(poll_until(lambda: leader.get_status()["end_offset"] == len(lines), 4), "the later events were not stored within 4 s")
    upload.stdin.close()
    expect(upload.wait(30) == 0, f"append exited with {upload.returncode}")
    expect(run_required(QUORLOG, "read", "--servers", leader.address).split() == lines, "the log differs from the input")
    return f"{len(lines)} events are stored once and in order"


run_case(check_client_leaves_gateway)
