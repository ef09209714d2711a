#!/usr/bin/env -S python3 -B
"""Steps: a client whose token has only the scope monitor opens 150 connections to a voter with --memory-limit 512MiB. Its hellos name
channel 32, which `quorlog token` uses. On each it sends all but the last byte of a frame of 8 MiB. With CONTROL=1 they name channel 1.
Expected: the token is refused, or the partly received requests stay within the member's budget, so the voter stays within its limit."""
import contextlib
import struct

from harness import IS_CONTROL, expect, run_case
from lib_guards import NativeConnection, SecureCluster, read_memory_mebibytes

CONNECTION_COUNT, LIMIT_MEBIBYTES, PAYLOAD_BYTES = 150, 512, 8 << 20


def check_memory_stays_within_limit():
    cluster = SecureCluster(voter_flags=["--memory-limit", f"{LIMIT_MEBIBYTES}MiB"]).start_until_ready()
    token, voter, connections = cluster.create_token("prometheus", "--scope", "monitor"), cluster.find_leader(), []
    initial_mebibytes = read_memory_mebibytes(voter)
    incomplete_frame = struct.pack("<IIB", PAYLOAD_BYTES, 0, 2) + b"x" * (PAYLOAD_BYTES - 1)
    for _ in range(CONNECTION_COUNT):
        with contextlib.suppress(OSError):
            connections.append(NativeConnection(voter, token, channel=1 if IS_CONTROL else 32))
            connections[-1].socket.sendall(incomplete_frame)
    summary = f"the leader's peak resident memory rose from {initial_mebibytes} to {read_memory_mebibytes(voter)} MiB, with a limit of {LIMIT_MEBIBYTES}"
    expect(read_memory_mebibytes(voter) <= LIMIT_MEBIBYTES * 1.25, summary)
    return summary


run_case(check_memory_stays_within_limit)
