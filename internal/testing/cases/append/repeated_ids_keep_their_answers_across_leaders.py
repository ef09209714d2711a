#!/usr/bin/env -S python3 -B
"""Steps: an isolated leader orders appends that never commit. Its successor stores other data under the same request IDs, and returns the leadership.
Further appends then push these IDs out of the sequencer's cache, and later out of the leader's digests. One gateway is of v0.3.0.
Expected: at each stage, through both gateways, the stored data gets a duplicate receipt with its offset, and the other data a conflict."""
import json
import signal
import uuid
from concurrent.futures import ThreadPoolExecutor

from harness import QUORLOG, drop_packets, expect, poll_until, require, run_case, stop_dropping_packets, stop_members, wait_until
from lib_kafka import create_cluster, run_cli

PREVIOUS_RELEASE = "781a785"
ID_COUNT = 20
# These exceed sequencer.Limits.CachedIDs, and the digests of a voter with 256 MiB.
CACHE_FILLER_COUNT, DIGEST_FILLER_COUNT = 40_000, 270_000


def send_append(server, request_id, data):
    return server.send_request("/v1/events", data.encode(), {"Idempotency-Key": request_id})


def append_filler(cluster, append_count):
    run_cli(cluster, "append", "--request-id", uuid.uuid4(), "--timeout", "60s", input="filler\n" * append_count)


def start_mixed_cluster(cluster):
    """The last gateway keeps the previous release, and so the feature level."""
    for member in cluster.members:
        member.executable = f"bin/quorlog-{PREVIOUS_RELEASE}"
    for member in cluster.start_until_ready().members[:-1]:
        stop_members([member], signal.SIGTERM)
        member.executable = QUORLOG
        member.start_process()
        wait_until(member.is_ready, f"{member.name} to be ready")


def expect_answers(cluster, acknowledged, stage):
    def get_definite_answer(gateway, request_id, data):
        def try_append():
            status_code, body = send_append(gateway, request_id, data)
            return 0 < status_code < 500 and status_code != 429 and (status_code, json.loads(body).get("offset"))
        return poll_until(try_append, 20)

    # A lookup returns an ID to the sequencer's cache, so the order of the two repeats alternates.
    for offset, request_id in acknowledged.items():
        repeats = [("stored", (200, offset)), ("lost", (422, None))]
        for gateway, (data, expected) in zip(cluster.gateways[::1 if offset % 4 < 2 else -1], repeats[::1 if offset % 2 else -1]):
            answer = get_definite_answer(gateway, request_id, data)
            expect(answer == expected, f"{stage}, {gateway.name} answered {answer} to {request_id} with the {data} data, expected {expected}")


def check_answers_are_stable():
    cluster = create_cluster(gateway_count=2, voter_flags=["--memory-limit", "256MiB"])
    start_mixed_cluster(cluster)
    first = cluster.find_leader()
    acknowledged = first.append_events("first", ID_COUNT, b"stored")
    peer_ips = ", ".join(member.ip for member in cluster.members if member is not first)
    drop_packets(f"ip saddr {first.ip} ip daddr {{ {peer_ips} }}", f"ip daddr {first.ip} ip saddr {{ {peer_ips} }}")
    with ThreadPoolExecutor(ID_COUNT) as pool:
        answers = list(pool.map(lambda index: send_append(first, f"replaced-{index}", "lost"), range(ID_COUNT)))
    require(any(b"outcome_unknown" in body for _, body in answers), f"the isolated leader ordered no append: {answers[0]}")
    acknowledged |= cluster.gateways[0].append_events("replaced", ID_COUNT, b"stored")
    stop_dropping_packets()
    wait_until(lambda: first.get_status().get("end_offset") == 2 * ID_COUNT, f"{first.name} to catch up")
    cluster.transfer_leadership(first)
    acknowledged |= first.append_events("returned", ID_COUNT, b"stored")
    append_filler(cluster, CACHE_FILLER_COUNT)
    expect_answers(cluster, acknowledged, "beyond the sequencer's cache")
    append_filler(cluster, DIGEST_FILLER_COUNT)
    expect_answers(cluster, acknowledged, "beyond the digests")
    return f"{len(acknowledged)} request IDs kept their answers"


run_case(check_answers_are_stable, revisions=[PREVIOUS_RELEASE])
