#!/usr/bin/env -S python3 -B
"""Steps: a client pipelines small POST /v1/events requests on one connection to a gateway and never reads a response, until the gateway stops reading.
Expected: the gateway closes a connection whose client takes 30 s to accept a write.
With CONTROL=1 each request has one more header field, so that net/http serves it instead of the fast path."""
import socket
import time

from harness import HTTP_PORT, IS_CONTROL, Cluster, expect, run_case

WAIT_SECONDS = 55


def check_connection_is_closed():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect((gateway.ip, HTTP_PORT))
    connection.settimeout(WAIT_SECONDS)
    extra_field = "X-Depot: 7\r\n" if IS_CONTROL else ""
    request = f"POST /v1/events HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: scan-1\r\n{extra_field}Content-Length: 4\r\n\r\nscan".encode()
    start_time = time.monotonic()
    try:
        while True:
            connection.sendall(request * 10)
    except TimeoutError:
        expect(False, f"the connection is still open {WAIT_SECONDS} s after the gateway stopped reading requests")
    except ConnectionError:
        expect(time.monotonic() - start_time >= 25, "the gateway closed the connection before any write could have timed out")
    return "the gateway closed the connection"


run_case(check_connection_is_closed)
