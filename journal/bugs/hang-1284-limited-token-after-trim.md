# A released client with a limited token could not reconnect after a trim

**Symptom.** A v0.3.0 client whose token is limited to topics retried for ever once a trim had removed the last batch that it scanned, if that batch ended with another topic's append.

**Cause.** On each connection that client compares its last batch. If the server cannot show the batch, it continues only once the server has confirmed that batch's last append.
A limited token is not told another topic's request IDs, so it had nothing to ask for.

| Option | Verdict |
|---|---|
| Send the real request ID | It belongs to a topic that the token may not read. |
| Answer the comparison from the trim's record | That has only the last trimmed batch, and the request does not state the client's checksum. |
| **Name a substitute request ID in its pages** | Chosen. The ID has the reserved prefix, so no append has it, and the server confirms it only below the start of the log. |

**Cost.** The substitute is no evidence during an outage of the archive, so the client waits then, as before. It now also waits if it could have used a later append of its own as evidence.
Confirming the substitute always would end both waits, but would let the client continue on a copy that it would have refused.

**Limit.** A client whose last page came from a v0.3.0 server has no substitute, and no reply can satisfy it.

**Test.** The case `released_client_with_limited_token_fails_after_trim`.
