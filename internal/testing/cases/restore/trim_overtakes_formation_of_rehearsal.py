#!/usr/bin/env -S python3 -B
"""Steps: `cluster create` checks a restored rehearsal, and forms it. The bucket delays that cluster's first writes, while production trims 25 of the 40 events
and deletes their objects. With CONTROL=1 production trims only after the command, which is then repeated.
Expected (docs/trim.md): `cluster create` fails unless the rehearsal has its objects, or has --accept-loss."""
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, expect, list_warnings, require_restore, run_case, start_members, wait_until
from lib_bucket import Bucket
from lib_kafka import run_cli
from lib_known import set_voter_count
from lib_trim import append_large_events, trim_log


def check_creation_sees_the_trim():
    bucket = Bucket()
    voter_flags = ["--archive", bucket.location, "--archive-interval", "200ms", "--local-window", "1MiB", "--tail-size", "1MiB"]
    production, rehearsal = (set_voter_count(Cluster(name, voter_flags), 1) for name in ("production", "rehearsal"))
    production_id = production.start_until_ready().get_id()
    run_cli(production, "config", "set", "trim-grace-period", "1s")
    append_large_events(production.voters[0], "payment", 40)
    production.wait_until_archived(40)
    first_key = min(key for key in list(bucket.objects) if "/objects/" in key)
    require_restore("--archive", bucket.location, "--data-dir", rehearsal.voters[0].data_directory)
    rehearsal.creates_automatically = False
    start_members(rehearsal.voters)
    if IS_CONTROL:
        expect(not (error := rehearsal.run_formation("create", "--timeout", "60s")), f"`cluster create` printed {error}")
        trim_log(production, 25)
        wait_until(lambda: "archive release" in str(list_warnings(production.voters)), "production to keep the objects")
        expect(not (error := rehearsal.run_formation("create")) and first_key in bucket.objects, f"the repeated `cluster create` printed {error!r}")
        return "the rehearsal keeps its objects"

    has_written, is_deleted = threading.Event(), threading.Event()

    def delay_rehearsal_write(operation, key):
        if operation == "put" and production_id not in key:
            has_written.set()
            is_deleted.wait(60)

    bucket.select_fault = delay_rehearsal_write
    with ThreadPoolExecutor() as pool:
        creation = pool.submit(rehearsal.run_formation, "create", "--timeout", "60s")
        wait_until(lambda: has_written.is_set() and rehearsal.voters[0].get_status().get("has_quorum"), "the rehearsal's first write")
        trim_log(production, 25)
        wait_until(lambda: first_key not in bucket.objects, "production to delete its first object")
        is_deleted.set()
        expect(creation.result(), "`cluster create` succeeded, and the rehearsal's first object is deleted")
    expect("grace period" in (error := rehearsal.run_formation("create")), f"the repeated `cluster create` printed {error!r}")
    expect(not (error := rehearsal.run_formation("create", "--accept-loss")), f"with --accept-loss, `cluster create` printed {error}")
    return "`cluster create` reported the deleted objects"


run_case(check_creation_sees_the_trim)
