#!/usr/bin/env -S python3 -B
"""Steps: `quorlog token create --valid-for 5s` runs 3,200 times, with limits of 1,250 bytes, so that the list reaches its 4 MiB. Once all
these tokens have expired, one more is created. With CONTROL=1 there are 1,000.
Expected: when the list is full, expired tokens make room, so the last token is created."""
import time

from harness import IS_CONTROL, expect, get_last_line, run_case, wait_until
from lib_guards import SecureCluster, run_in_threads

TOKEN_COUNT, THREAD_COUNT = 1000 if IS_CONTROL else 3200, 8
TOPICS = ",".join(letter * 249 for letter in "abcde")


def check_expired_tokens_make_room():
    cluster = SecureCluster(gateway_count=0).start_until_ready()
    wait_until(lambda: cluster.find_leader().get_status().get("feature_level", 0) >= 2, "feature level 2 or higher")

    def create_token(name):
        return cluster.run_admin_command("token", "create", "--name", name, "--scope", "append", "--topics", TOPICS, "--valid-for", "5s")

    created_count = sum(run_in_threads(lambda first: sum(create_token(f"depot-{index}").returncode == 0 for index in range(first, TOKEN_COUNT, THREAD_COUNT)),
                                       range(THREAD_COUNT)))
    time.sleep(10)
    result = create_token("depot-last")
    expect(result.returncode == 0, f"with {created_count} expired tokens, `token create` exited with {result.returncode}: {get_last_line(result.stderr)}")
    return f"a token was created after {created_count} expired ones"


run_case(check_expired_tokens_make_room)
