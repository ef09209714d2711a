#!/usr/bin/env -S python3 -B
"""Steps: `quorlog read` and `quorlog tail --from 0` write to a pipe whose consumer has stopped reading. Each gets one SIGTERM.
Expected: both exit within 10 s (one SIGINT or SIGTERM stops a command). With CONTROL=1 the only command is `tail --cursor`."""
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, poll_until, run_case, start_process
from lib_user import append_scans, create_scans


def check_commands_exit():
    cluster = Cluster().start_until_ready()
    append_scans(cluster, create_scans(2000))
    commands = ["tail --cursor billing"] if IS_CONTROL else ["read", "tail --from 0"]
    processes = {command: start_process("reader.log", QUORLOG, *command.split(), "--servers", cluster.servers, stdout=subprocess.PIPE) for command in commands}
    time.sleep(2)
    for process in processes.values():
        process.terminate()
    poll_until(lambda: all(process.poll() is not None for process in processes.values()), 10)
    running_commands = [command for command, process in processes.items() if process.poll() is None]
    expect(not running_commands, f"{running_commands} still ran 10 s after SIGTERM")
    return f"{commands} exited"


run_case(check_commands_exit)
