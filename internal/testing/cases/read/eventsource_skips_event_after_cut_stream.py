#!/usr/bin/env -S python3 -B
"""Steps: a consumer replays 100 events of 4 KB from /v1/tail, and its connection is cut in the middle of an event's data. It reconnects with the last `id` that it received.
Its parser is like that of Node's eventsource 2: an `id` line takes effect at once, and only an unterminated line is discarded at a reconnection.
Expected (B2): the consumer gets every offset once. CONTROL=1 leaves out the cut."""
from harness import run_case
from lib_eventsource import check_stream

run_case(lambda: check_stream(b'data: {"offset":40,'))
