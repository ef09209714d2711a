#!/usr/bin/env -S python3 -B
"""Steps: `tail --cursor --save-on-read` writes to a sequential consumer, which reads the only event, works on it for 3 s, and crashes. The pipeline restarts.
Expected: the second run prints that event again.
Control: the consumer crashes before it reads the event."""
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_with_output_file
from lib_known import set_voter_count


def check_event_is_repeated():
    cluster = set_voter_count(Cluster(), 1).start_until_ready()
    cluster.voters[0].append_events("payment", 1)
    command = [QUORLOG, "tail", "--servers", cluster.servers, "--cursor", "billing"]
    tail = subprocess.Popen([*command, "--save-on-read"], stdout=subprocess.PIPE)
    if not IS_CONTROL:
        tail.stdout.readline()
    time.sleep(3)
    tail.stdout.close()
    tail.wait(10)
    cluster.voters[0].append_events("later", 1)
    output = run_with_output_file(*command, "--limit", 1)
    expect(output == "payment-0\n", f"the second run starts with {output!r}, and no consumer has processed payment-0")
    return "the event was repeated"


run_case(check_event_is_repeated)
