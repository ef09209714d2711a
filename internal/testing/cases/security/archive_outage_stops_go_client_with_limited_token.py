#!/usr/bin/env -S python3 -B
"""Steps: a Go client whose token is limited to a topic reads that topic, and is then idle. The last append that its read scanned is in another topic.
The log grows until the voters have moved those events to the archive. The archive goes down, and the client's gateway is restarted.
With CONTROL=1 the last scanned append is in the client's topic.
Expected: the client's next read, at the end of the log, succeeds."""
import base64
import os
import shutil
import signal
import subprocess
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, require, run_case, run_required, start_process, stop_members, wait_until
from lib_guards import ADMIN_DIRECTORY, SecureCluster
from lib_reads import call_client, create_archive_flags


def check_read_succeeds():
    cluster = SecureCluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"]).start_until_ready()
    gateway = cluster.gateways[0]

    def append_lines(topic, lines):
        run_required(QUORLOG, "append", "--topic", topic, "--servers", cluster.servers, "--credentials", ADMIN_DIRECTORY, input="".join(f"{line}\n" for line in lines))

    wait_until(lambda: cluster.run_admin_command("topics", "create", "orders", "--partitions", 1).returncode == 0, "the topic to be created")
    for topic in ("scans", "orders") if IS_CONTROL else ("orders", "scans"):
        append_lines(topic, range(10))
    Path("billing").mkdir()
    shutil.copy(Path(ADMIN_DIRECTORY, "ca.pem"), "billing")
    Path("billing/token").write_text(cluster.create_token("billing", "--scope", "read", "--topics", "orders"))
    process = start_process("client.log", "bin/read_then_append", gateway.address, "billing", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require((result := call_client(process, "filter orders")) == "ok 10", f"the filtered read returned {result}")
    for _ in range(16):
        append_lines("scans", (base64.b64encode(os.urandom(4000)).decode() for _ in range(100)))
    wait_until(lambda: all(voter.get_status()["archive"]["local_start_offset"] > 100 for voter in cluster.voters), "all voters to remove the oldest events from their disks")
    os.rename("archive", "archive-unmounted")
    stop_members([gateway], signal.SIGTERM)
    gateway.start_process()
    wait_until(gateway.is_ready, "the restarted gateway to be ready")
    result = call_client(process, "read 1620")
    expect(result.startswith("ok"), f"the read returned [{result}]")
    return "the Go client read"


run_case(check_read_succeeds, go_programs=["read_then_append"])
