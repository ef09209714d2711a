#!/usr/bin/env -S python3 -B
"""Steps: production deletes a rehearsal's first objects while that forms, so `cluster create` fails. A client appends to the rehearsal, and the command is repeated, also after a restart.
Expected (docs/trim.md): the command fails again without --accept-loss. The append may be refused.
With CONTROL=1, no client appends, and there is no restart."""
import signal

from harness import IS_CONTROL, expect, require, run_case, stop_members
from lib_overtaken_rehearsal import create_during_trim, start_rehearsal


def check_creation_fails_again():
    bucket, production, rehearsal, first_key = start_rehearsal()
    require(create_during_trim(bucket, production, rehearsal, first_key), "the first `cluster create` succeeded")
    receipt = {} if IS_CONTROL else rehearsal.voters[0].try_append(10)
    expect(rehearsal.run_formation("create"), f"the rehearsal acknowledged the offsets {list(receipt)}, and `cluster create` then succeeded, although its first object is deleted")
    if not IS_CONTROL:
        stop_members(rehearsal.voters, signal.SIGTERM)
        rehearsal.start_until_ready()
    expect("grace period" in (error := rehearsal.run_formation("create", "--timeout", "60s")), f"after a restart, `cluster create` printed {error!r}")
    expect(not (error := rehearsal.run_formation("create", "--accept-loss")), f"with --accept-loss, `cluster create` printed {error}")
    return "the repeated `cluster create` failed"


run_case(check_creation_fails_again)
