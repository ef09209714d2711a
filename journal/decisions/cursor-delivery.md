# When `tail --cursor` may count an event as delivered

## Problem

The last save counted the bytes in a pipe while its reader was alive. SIGTERM to a whole pipeline ends the reader a moment later, so nearly all of 200 events
were skipped. Counting only what was read is not enough: `head` or a Python loop reads the whole pipe into its buffer.

## Options

| Option | Verdict |
|---|---|
| Never count unread bytes | Fixes only consumers that read a byte at a time. |
| One event for each write, each after the previous one is read | Not built. Two context switches for each event. |
| Count a write once the next one is read | Chosen. A sequential consumer reads again only when its buffer is processed. |

Two details make that usable. The last write of a page is one event, so that an idle cursor reaches the end with only that event unproven.
A write is at most a sixteenth of the events before it; with fixed writes, `tail --cursor c | head -n 3` would never advance.

The kernel has no event for an empty pipe, so the command polls from 10 µs upward.

## Cost

200,000 events of 300 bytes into `wc -l`, three runs each on a shared machine: 0.14 s before, and 0.39 to 0.40 s after. That is still seven times the peak rate of the log.
