#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail --from 0` writes a backlog into a pipe. Its consumer needs 5 ms for each line, and never stops reading. The tail gets one SIGTERM.
Expected: the command stops cleanly, so each line that the consumer gets is a whole event, or else the exit code is not 0.
Control: the consumer has no delay."""
import signal
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_required
from lib_known import set_voter_count


def check_consumer_gets_whole_events():
    cluster = set_voter_count(Cluster(), 1).start_until_ready()
    payments = [f"payment-{index:04d},{'x' * 200},amount=1234567\n" for index in range(1500)]
    run_required(QUORLOG, "append", "--servers", cluster.servers, input="".join(payments))
    tail = subprocess.Popen([QUORLOG, "tail", "--servers", cluster.servers, "--from", "0"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    received = []
    for line in tail.stdout:
        received.append(line)
        if len(received) == 100:
            tail.send_signal(signal.SIGTERM)
        time.sleep(0 if IS_CONTROL else 0.005)
    exit_code = tail.wait(10)
    expect(exit_code != 0 or received == payments[:len(received)], f"tail exited with 0 and the message {tail.stderr.read()!r}, and the consumer's "
           f"last line has {len(received[-1])} of the {len(payments[0])} bytes of event {len(received) - 1}")
    return f"tail exited with {exit_code}, and the consumer got {len(received)} lines"


run_case(check_consumer_gets_whole_events)
