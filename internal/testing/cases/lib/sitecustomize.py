"""Python runs this in each case and in its clients. A line then takes one write, so a library's message on stderr cannot split it in a shared log."""
import sys

sys.stdout.reconfigure(line_buffering=True, write_through=False)
