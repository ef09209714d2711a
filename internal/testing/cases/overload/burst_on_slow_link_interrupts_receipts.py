#!/usr/bin/env -S python3 -B
"""Steps: as in go_retries_sustain_overload_after_burst, Go clients with deadlines of 2 s offer three times the capacity of the gateways' link.
Expected: from 3 s to 7 s after the start of that overload, goodput is at least half of the capacity.
Control: the deadline is 10 s."""
from harness import expect, run_case
from lib_open_load import select_programs
from lib_retry_overload import CAPACITY, measure_load, start_normal_load


def check_goodput():
    _, _, load = start_normal_load("go", 100)
    measure_load(load, 3 * CAPACITY, 3)
    goodput = measure_load(load, 3 * CAPACITY, 4)["goodput"]
    result = f"capacity {CAPACITY}/s, goodput {goodput}/s"
    expect(goodput >= CAPACITY / 2, result)
    return result


run_case(check_goodput, go_programs=select_programs("open_load"))
