#!/usr/bin/env -S python3 -B
"""Steps: as in follower_read_shrinks_on_another_member, but the reader passes min_end_offset=0.
Expected: the second answer has all that the first had, is an error, or says that its end is unconfirmed."""
from harness import expect, run_case
from lib_isolated_follower import read_from_isolated_follower


def check_short_page_is_marked():
    status_code, page = read_from_isolated_follower("consistency=follower&min_end_offset=0")
    expect(status_code != 200 or page["next_offset"] >= 20 or page.get("end_unconfirmed"), f"the reader saw 20 events, and then got 200 with next_offset {page.get('next_offset')} and the fields {sorted(page)}")
    return f"the second answer was {status_code}"


run_case(check_short_page_is_marked)
