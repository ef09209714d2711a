# promise-3222: A kafkajs producer stays with a paused gateway

An independent model tester found it.

**How it showed.** With a request timeout of 2 s, no record was acknowledged within 30 s, although the other gateway named itself as the leader.

**Cause.** kafkajs loads metadata after connection and protocol errors, but not after a timeout (`producer/sendMessages.js`).

**Why no fix exists.** Until its metadata expires, the producer sends only to the paused process, which can neither answer nor close the connection. The documents now say to lower `metadataMaxAge`.

**Test.** `kafkajs_producer_stays_with_paused_gateway` checks that setting.
