#!/usr/bin/env -S python3 -B
"""Steps: a gateway has a link of 2 Mbit/s to the other members. The key `parcel` has an event in each of 16 batches of 250 KB. A reader pages through the gateway with that key.
Expected: it gets all 16 events, since each batch takes one second. With CONTROL=1 the link has 8 Mbit/s."""
from harness import IS_CONTROL, run_case
from lib_slow_key_read import check_key_is_readable

run_case(lambda: check_key_is_readable(1_000_000 if IS_CONTROL else 250_000, has_until=False, timeout_seconds=40))
