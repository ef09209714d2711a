"""A TCP proxy for a member's native port that delays each direction."""
import contextlib
import queue
import socket
import threading
import time

from harness import NATIVE_PORT, allocate_ip, run_required

# A case clears this while the proxies must add no delay.
delay_enabled = threading.Event()
delay_enabled.set()


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def forward_with_delay(source, target, delay_seconds):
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
            chunks.put((time.monotonic() + (delay_seconds if delay_enabled.is_set() else 0), chunk))
    chunks.put(None)


def accept_connections(listener, member, delay_seconds):
    while True:
        accepted, upstream = listener.accept()[0], socket.create_connection((member.ip, NATIVE_PORT))
        start_thread(forward_with_delay, accepted, upstream, delay_seconds)
        start_thread(forward_with_delay, upstream, accepted, delay_seconds)


def delay_connections(member, voters, delay_seconds):
    """Redirect the connections from member to each of voters through a proxy."""
    rules = ""
    for voter in voters:
        proxy_ip = allocate_ip()
        start_thread(accept_connections, socket.create_server((proxy_ip, NATIVE_PORT)), voter, delay_seconds)
        rules += f"ip saddr {member.ip} ip daddr {voter.ip} tcp dport {NATIVE_PORT} dnat to {proxy_ip}\n"
    run_required("nft", "-f", "-", input=f"table ip delay {{ chain output {{ type nat hook output priority -100;\n{rules}}}\n}}\n")
