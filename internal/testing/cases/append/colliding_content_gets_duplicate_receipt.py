#!/usr/bin/env -S python3 -B
"""Steps: two appends have one request ID and different data of 200 bytes. Bytes 16 to 23 of both payloads equal those of XXH3's default secret,
which makes the hash ignore the next 8 bytes, in which they differ.
Expected: the second gets `request_id_conflict`. With CONTROL=1 the data does not contain the secret."""
from harness import IS_CONTROL, Cluster, expect, require, run_case

SECRET_BYTES = bytes.fromhex("ded46de9839097db")
PAYLOAD_PREFIX_BYTES = 3  # The event's flags and the length of its data.


def create_data(amount):
    return (b"x" * (16 - PAYLOAD_PREFIX_BYTES) + (b"y" * 8 if IS_CONTROL else SECRET_BYTES) + amount).ljust(200, b"x")


def check_other_content_conflicts():
    voter = Cluster().start_until_ready().voters[0]
    require(voter.try_append(30, "payment", create_data(b"00000100")), "the first append failed")
    status_code, body = voter.send_request("/v1/events", create_data(b"00099900"), {"Idempotency-Key": "payment"})
    expect(status_code == 422, f"other data under the same request ID got {status_code}: {body}")
    return "the second append got a conflict"


run_case(check_other_content_conflicts)
