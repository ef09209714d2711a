export const refreshMilliseconds = 1000;
// Answers can be 1.8 s apart, because /v1/replicas waits up to 0.8 s for a silent member. Older data is
// stale, and no rate is averaged over a longer interval, which could hide an outage.
export const staleMilliseconds = 3000;
// A member answers every request within 5 s, and its own error says more than a timeout.
export const requestTimeoutMilliseconds = 6000;
export const chartWindowMilliseconds = 60_000;

// A member is slow if its status takes this much longer than the median. A voter needs about a fifth of it to send 10,000 cursors.
export const slowResponseMilliseconds = 400;
// A member that stalls repeatedly answers most requests in time, so its mark outlasts one late answer.
export const slowMarkMilliseconds = 10_000;

// These bound the layout work of one refresh, and the length of a line.
export const maxTableRowCount = 100;
export const maxWarningCount = 20;
export const maxListedNameCount = 12;
export const linkCountPerRole = 5;

// An event can have 1 MiB, so one page of a lookup transfers at most about 27 MiB.
export const lookupEventCount = 20;
// A member without the key index scans the log. It does so only for this long without a further click.
export const lookupStepMilliseconds = 10_000;
export const previewCharacterCount = 1000;
