"""HAProxy in front of gateways, and HTTP producers."""
import collections
import contextlib
import http.client
import shutil
import threading
import time
from pathlib import Path

from harness import HTTP_PORT, Server, allocate_ip, require, start_process, wait_until


def start_haproxy(gateways):
    """Return the Server of an HAProxy with Debian's timeouts, which checks /readyz at the default interval."""
    haproxy, proxy = shutil.which("haproxy"), Server(allocate_ip())
    require(haproxy, "haproxy is not on PATH")
    servers = "".join(f"  server {gateway.name} {gateway.ip}:{HTTP_PORT} check\n" for gateway in gateways)
    Path("haproxy.cfg").write_text("global\n  nbthread 1\n  maxconn 2000\ndefaults\n  timeout connect 5s\n  timeout client 50s\n  timeout server 50s\n"
                                   f"listen gateways\n  mode http\n  bind {proxy.ip}:{HTTP_PORT}\n  balance roundrobin\n  option httpchk GET /readyz\n{servers}")
    start_process("haproxy.log", haproxy, "-db", "-f", "haproxy.cfg")
    wait_until(proxy.is_ready, "/readyz through HAProxy")
    return proxy


class Producers:
    """Threads that each send one append after another without retries, and count the status codes. 0 is a lost connection."""

    def __init__(self, server, thread_count):
        self.server, self.status_codes, self.max_seconds, self._stop = server, [], 0, threading.Event()
        self._threads = [threading.Thread(target=self._send_appends, args=(index,), daemon=True) for index in range(thread_count)]
        for thread in self._threads:
            thread.start()

    def _send_appends(self, producer_index):
        connection, sequence = self.server.create_connection(15), 0
        while not self._stop.wait(0.01):
            start_time, sequence = time.monotonic(), sequence + 1
            try:
                connection.request("POST", "/v1/events", b"scan", {"Idempotency-Key": f"{id(self)}-{producer_index}-{sequence}"})
                with contextlib.closing(connection.getresponse()) as response:
                    response.read()
                self.status_codes.append(response.status)
            except (OSError, http.client.HTTPException):
                connection.close()
                self.status_codes.append(0)
            self.max_seconds = max(self.max_seconds, time.monotonic() - start_time)

    def stop_and_count_failures(self):
        self._stop.set()
        for thread in self._threads:
            thread.join()
        return collections.Counter(code for code in self.status_codes if code not in (200, 201))
