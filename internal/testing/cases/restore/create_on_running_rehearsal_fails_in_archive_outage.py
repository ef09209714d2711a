#!/usr/bin/env -S python3 -B
"""Steps: a rehearsal forms, acknowledges an append, and restarts. The bucket then answers 503, and `cluster create` is repeated.
Expected (docs/other-histories.md): on a running cluster, the command changes nothing and prints its ID.
With CONTROL=1 the bucket stays available."""
import signal

from harness import IS_CONTROL, expect, require, run_case, stop_members
from lib_overtaken_rehearsal import start_rehearsal


def check_repeated_creation_succeeds():
    bucket, _, rehearsal, _ = start_rehearsal()
    require(not (error := rehearsal.run_formation("create", "--timeout", "60s")), f"the first `cluster create` printed {error}")
    require(rehearsal.voters[0].try_append(30), "the rehearsal acknowledges no append")
    stop_members(rehearsal.voters, signal.SIGTERM)
    rehearsal.start_until_ready()
    if not IS_CONTROL:
        bucket.select_fault = lambda operation, key: (503, "ServiceUnavailable")
    require(rehearsal.voters[0].try_append(30), "the restarted rehearsal acknowledges no append")
    expect(not (error := rehearsal.run_formation("create", "--timeout", "10s")), f"the rehearsal acknowledges appends, and `cluster create` printed {error}")
    return "the repeated `cluster create` succeeded"


run_case(check_repeated_creation_succeeds)
