#!/usr/bin/env -S python3 -B
"""Steps: a gateway has a link of 4 Mbit/s to the other members. The key `parcel` has an event in each of 16 batches of 250 KB. A reader pages through the gateway
with that key and an `until` after the last of them.
Expected: it gets all 16 events, as it does without `until`.
With CONTROL=1 the reads have no `until`."""
from harness import IS_CONTROL, run_case
from lib_slow_key_read import check_key_is_readable

run_case(lambda: check_key_is_readable(500_000, has_until=not IS_CONTROL, timeout_seconds=30))
