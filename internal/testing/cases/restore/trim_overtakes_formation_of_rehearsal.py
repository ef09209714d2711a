#!/usr/bin/env -S python3 -B
"""Steps: `cluster create` checks a restored rehearsal, and forms it. The bucket delays that cluster's first writes, while production trims 25 of the 40 events
and deletes their objects. With CONTROL=1 production trims only after the command, which is then repeated.
Expected (docs/trim.md): `cluster create` fails unless the rehearsal has its objects, or has --accept-loss."""
from harness import IS_CONTROL, expect, list_warnings, run_case, wait_until
from lib_overtaken_rehearsal import create_during_trim, start_rehearsal
from lib_trim import trim_log


def check_creation_sees_the_trim():
    bucket, production, rehearsal, first_key = start_rehearsal()
    if IS_CONTROL:
        expect(not (error := rehearsal.run_formation("create", "--timeout", "60s")), f"`cluster create` printed {error}")
        trim_log(production, 25)
        wait_until(lambda: "archive release" in str(list_warnings(production.voters)), "production to keep the objects")
        expect(not (error := rehearsal.run_formation("create")) and first_key in bucket.objects, f"the repeated `cluster create` printed {error!r}")
        return "the rehearsal keeps its objects"

    expect(create_during_trim(bucket, production, rehearsal, first_key), "`cluster create` succeeded, and the rehearsal's first object is deleted")
    expect("grace period" in (error := rehearsal.run_formation("create")), f"the repeated `cluster create` printed {error!r}")
    expect(not (error := rehearsal.run_formation("create", "--accept-loss")), f"with --accept-loss, `cluster create` printed {error}")
    return "`cluster create` reported the deleted objects"


run_case(check_creation_sees_the_trim)
