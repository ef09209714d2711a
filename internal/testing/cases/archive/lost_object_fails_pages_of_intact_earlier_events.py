#!/usr/bin/env -S python3 -B
"""Steps: one old object of the archive is lost. A reader then requests a period that ends before that object, whose events are all
in intact objects: GET /v1/events?from=0&until=T and `quorlog read --until T`. With CONTROL=1 no object is lost.
Expected: "if an old object is lost, only its own events and request IDs fail", so both return the period's events."""
from harness import IS_CONTROL, QUORLOG, expect, require, run_case, run_command
from lib_reads import append_until_removed, create_archiving_cluster, list_archive_objects


def check_earlier_events_stay_readable():
    cluster = create_archiving_cluster().start_until_ready()
    voter = cluster.voters[0]
    voter.append_events("early", 21)
    until = voter.read_events("from=20")[0]["timestamp"]
    cluster.wait_until_archived(21)
    intact_object_count = len(list_archive_objects())
    append_until_removed(cluster)
    if not IS_CONTROL:
        list_archive_objects()[intact_object_count + 1].unlink()
    require(voter.send_request("/v1/events/0")[0] == voter.send_request("/v1/events/20")[0] == 200, "offsets 0 and 20 are not in intact objects")

    status_code, body = voter.send_request(f"/v1/events?from=0&until={until}")
    result = run_command(QUORLOG, "read", "--servers", cluster.servers, "--until", until)
    expect(status_code == 200 and len(result.stdout.split()) == 20,
           f"offsets 0 to 20 are in intact objects, but `quorlog read --until` printed {len(result.stdout.split())} of 20 events and exited with "
           f"{result.returncode}, and the HTTP page got {status_code} {body[:200]}")
    return "both reads returned the period before the lost object"


run_case(check_earlier_events_stay_readable)
