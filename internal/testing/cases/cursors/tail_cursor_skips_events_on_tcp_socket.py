#!/usr/bin/env -S python3 -B
"""Steps: the standard output of `quorlog tail --cursor billing` is a TCP socket, as with `> /dev/tcp/HOST/PORT`, inetd or a systemd
socket unit. The consumer reads one byte at a time, processes 20 events in 3 s and closes. The command then runs again.
Expected: the cursor covers no event that the consumer has not read ("On a pipe or socket, it writes only when the consumer has
read everything before"). With CONTROL=1 the socket is a Unix socket."""
import socket
import time

from harness import IS_CONTROL, QUORLOG, Cluster, allocate_ip, expect, run_case, start_process
from lib_user import append_scans, create_scans, get_cursor_offset

PROCESSED_COUNT = 20


def create_socket_pair():
    if IS_CONTROL:
        return socket.socketpair()
    listener = socket.create_server((allocate_ip(), 9000))
    return socket.create_connection(listener.getsockname()), listener.accept()[0]


def check_cursor_covers_only_read_events():
    cluster = Cluster().start_until_ready()
    append_scans(cluster, create_scans(5000))
    output, consumer = create_socket_pair()
    tail = start_process("tail.log", QUORLOG, "tail", "--servers", cluster.servers, "--cursor", "billing", stdout=output)
    output.close()
    for _ in range(PROCESSED_COUNT):
        while consumer.recv(1) not in (b"\n", b""):
            pass
        time.sleep(0.15)
    consumer.close()
    exit_code, next_offset = tail.wait(30), get_cursor_offset(cluster, "billing")
    summary = f"the consumer read {PROCESSED_COUNT} events, next_offset is {next_offset}, and tail exited with {exit_code}"
    expect((next_offset or 0) <= PROCESSED_COUNT, summary)
    return summary


run_case(check_cursor_covers_only_read_events)
