#!/usr/bin/env -S python3 -B
"""Steps: a consumer near the cluster saves the cursor `billing` about every 20 ms. An operator whose link has a round trip of 40 ms runs
`quorlog cursors set billing 0`, which is an unconditional write.
Expected: a writer that is still waiting is not failed by a stale ticket, so the command succeeds on a healthy cluster.
With CONTROL=1 the consumer saves another cursor."""
import contextlib
import queue
import socket
import threading
import time

from harness import IS_CONTROL, NATIVE_PORT, QUORLOG, Cluster, allocate_ip, expect, run_case, run_command

ONE_WAY_DELAY_SECONDS = 0.02


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_with_delay(source, target):
    chunks = queue.Queue()

    def send_chunks():
        with contextlib.suppress(OSError):
            for due_time, chunk in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                target.sendall(chunk)
            target.shutdown(socket.SHUT_WR)

    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start_thread(send_chunks)
    with contextlib.suppress(OSError):
        while chunk := source.recv(65536):
            chunks.put((time.monotonic() + ONE_WAY_DELAY_SECONDS, chunk))
    chunks.put(None)


def accept_connections(listener, member):
    while True:
        accepted, upstream = listener.accept()[0], socket.create_connection((member.ip, NATIVE_PORT))
        start_thread(forward_with_delay, accepted, upstream)
        start_thread(forward_with_delay, upstream, accepted)


def save_cursor_repeatedly(member, name):
    connection = member.create_connection()
    while True:
        connection.request("PUT", f"/v1/cursors/{name}", b'{"next_offset": 1}')
        connection.getresponse().read()
        time.sleep(0.02)


def check_write_succeeds():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("payment", 1)
    proxy_ip = allocate_ip()
    start_thread(accept_connections, socket.create_server((proxy_ip, NATIVE_PORT)), gateway)
    start_thread(save_cursor_repeatedly, gateway, "analytics" if IS_CONTROL else "billing")
    time.sleep(0.5)
    start_time = time.monotonic()
    result = run_command(QUORLOG, "cursors", "set", "billing", 0, "--servers", f"{proxy_ip}:{NATIVE_PORT}")
    summary = f"`cursors set` exited with {result.returncode} after {time.monotonic() - start_time:.1f} s: {result.stderr or result.stdout}"
    expect(result.returncode == 0, summary)
    return summary


run_case(check_write_succeeds)
