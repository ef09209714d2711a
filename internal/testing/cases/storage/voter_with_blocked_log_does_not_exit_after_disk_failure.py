#!/usr/bin/env -S python3 -B
"""Steps: a voter's standard error is a full pipe, as when the log collector stalls. One fdatasync of that voter then fails with
EIO (injected with strace).
Expected: the voter exits, so that its supervisor restarts it, whether or not its log can be written.
The control leaves room in the pipe."""
import contextlib
import os
import time

from harness import IS_CONTROL, Cluster, expect, poll_until, require, run_case, start_process, wait_until
from lib_reports import Producer, wrap_executable


def fill_pipe(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")


def check_voter_exits():
    cluster = Cluster()
    voter, gateway = cluster.voters[4], cluster.add_member("gateway")
    os.mkfifo("log.pipe")
    os.open("log.pipe", os.O_RDONLY | os.O_NONBLOCK)  # The collector, which never reads.
    wrap_executable(voter, "2>log.pipe")
    cluster.start_until_ready()
    producer = Producer([gateway])
    if not IS_CONTROL:
        fill_pipe("log.pipe")
    time.sleep(1)
    require(voter.is_ready() and producer.acknowledged, "the voter does not work before the fault")
    tracer = start_process("strace.log", "strace", "-f", "-o", "/dev/null", "-p", voter.process.pid, "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO")
    wait_until(lambda: voter.send_request("/healthz")[0] == 0, "the voter to close its ports")
    tracer.kill()
    expect(poll_until(lambda: voter.process.poll() is not None, 30),
           "30 s after fdatasync failed, the voter's ports are closed, but its process still runs, so no supervisor restarts it")
    return f"the voter exited with {voter.process.returncode}"


run_case(check_voter_exits)
