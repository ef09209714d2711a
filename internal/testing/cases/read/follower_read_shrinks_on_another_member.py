#!/usr/bin/env -S python3 -B
"""Steps: one of two followers is cut off from the members, and still reachable over HTTP. The log grows from 10 to 20 events. An HTTP reader reads it with
consistency=follower from the healthy follower, and 6 s later repeats the same request on the other one, as behind a load balancer.
Expected: the second answer has all that the first had, or is an error.
Control: the reader sends min_end_offset."""
from harness import IS_CONTROL, expect, run_case
from lib_isolated_follower import read_from_isolated_follower


def check_view_does_not_shrink():
    status_code, page = read_from_isolated_follower("consistency=follower" + "&min_end_offset=20" * IS_CONTROL)
    expect(status_code != 200 or page["next_offset"] >= 20, f"the reader saw 20 events, and then got 200 with next_offset {page.get('next_offset')} and the fields {sorted(page)}")
    return f"the second answer was {status_code}"


run_case(check_view_does_not_shrink)
