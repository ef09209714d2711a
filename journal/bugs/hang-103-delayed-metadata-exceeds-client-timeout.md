# Delayed Metadata exceeds a short timeout of librdkafka

- **Found by:** An independent model tester, who examined the delay of Metadata behind `acks=0`.
- **Symptom:** While it saturates its link with `acks=0`, librdkafka with `socket.timeout.ms=5000` times out a periodic refresh and disconnects, and kcat exits with 1. `list_topics(timeout=5)` times out too.
- **Cause:** The delay lasts up to half of the Produce's timeout, which is `request.timeout.ms`. librdkafka applies other timeouts to Metadata, and does not send them.
- **Still open:** Two changes were considered and not made. A shorter delay, or none while only the link is slow, would each bring back the silent loss of an upload's end (loss-21), which is worse than a reported timeout.
  Setting `request.timeout.ms` to at most those timeouts shortens the delay.
- **Attempt:** With a delay of at most 2 s, the case passes. But of six uploads of 20 to 30 MB at 40 Mbit/s, with a refresh every 500 ms, one lost its last 1,414 lines while kcat exited with 0. With 15 s, none did. The change was not kept.
- **Test:** The case `kcat_upload_with_short_socket_timeout` is expected to fail.
