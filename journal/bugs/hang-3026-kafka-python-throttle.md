# hang-3026: A throttle time stalled kafka-python

An independent model tester found it.

**How it showed.** Under a quota of 200 a second, it stored 374 of 3,000 records in 60 s.

**Cause.** While a connection is throttled, its sender takes the timeout of its poll from `connection_delay`, which ignores the throttle. It wakes only at its next other timeout.

**Fix.** It gets no throttle time, nor does a client without a software name whose Produce version it may have. The gateway's own wait enforces the quota.

**Tests.** `throttled_kafka_python_producer_stalls` and `TestKafkaPythonGetsNoThrottleTime`.
