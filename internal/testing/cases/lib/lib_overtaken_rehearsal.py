"""A rehearsal whose parent trims the objects that it inherits."""
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, require_restore, start_members, wait_until
from lib_bucket import Bucket
from lib_kafka import run_cli
from lib_known import set_voter_count
from lib_trim import append_large_events, trim_log


def start_rehearsal():
    """Return the bucket, production, the rehearsal that awaits its creation, and the key of the first object."""
    bucket = Bucket()
    voter_flags = ["--archive", bucket.location, "--archive-interval", "200ms", "--local-window", "1MiB", "--tail-size", "1MiB"]
    production, rehearsal = (set_voter_count(Cluster(name, voter_flags), 1) for name in ("production", "rehearsal"))
    production.start_until_ready()
    run_cli(production, "config", "set", "trim-grace-period", "1s")
    append_large_events(production.voters[0], "payment", 40)
    production.wait_until_archived(40)
    first_key = min(key for key in list(bucket.objects) if "/objects/" in key)
    require_restore("--archive", bucket.location, "--data-dir", rehearsal.voters[0].data_directory)
    rehearsal.creates_automatically = False
    start_members(rehearsal.voters)
    return bucket, production, rehearsal, first_key


def create_during_trim(bucket, production, rehearsal, first_key):
    """Return the error message of `cluster create`, or "". Production deletes first_key between the command's check and the rehearsal's first write."""
    production_id = production.get_id()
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
        return creation.result()
