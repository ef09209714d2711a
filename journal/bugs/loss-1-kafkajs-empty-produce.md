# kafkajs took the answer to an empty Produce for success

**Found by** an independent model tester. After a gateway was replaced under another name at the same address, or took the address of a former follower,
kafkajs reported 199 of 221 and 101 of 101 records as sent, and none of them was stored.

**Cause.** Metadata listed the dead member and the live gateway, so two node IDs named one address. kafkajs has one object for its bootstrap address, which keeps the last of
those IDs. `sendMessages.js` selects a request's partitions by that ID, finds none, and sends a Produce without topics. The gateway answered it, and a response without partitions has no error.

**Fix.** A topology keeps one member for each Kafka address: one that is alive, and among those a gateway. A Produce without partitions closes the connection, whatever caused it.
kafkajs then drops the broker, loads metadata and retries.

**Cost.** Members that advertise the same Kafka address are listed once. A Kafka broker answers an empty Produce, so a client that sends one for another reason now reconnects.

**Tests.** `TestMetadataListsAnAddressOnceWithTheNodeIDOfItsLiveMember`, `TestProduceWithoutPartitionsClosesTheConnection`, and the cases
`kafkajs_loses_records_after_gateway_is_renamed` and `kafkajs_loses_records_at_address_of_former_follower`.
