# A kafkajs consumer stayed with a failed follower

- **Found by:** An independent model tester.
- **Symptom:** With healthy gateways, kafkajs read nothing for 4 to 5 minutes after its follower was paused or cut off from all members.
- **Cause:** kafkajs keeps a preferred replica for `metadataMaxAge`, whatever errors it gets. A paused follower cannot send it back, and a partitioned one knew no live gateway.
- **Fix:** A gateway itself serves a Fetch of version 11 from a client that names no software, which is how kafkajs fetches.
- **Cost:** Those consumers load the gateways instead of the followers. That includes other clients of that version without a software name.
- **Not covered:** If only a follower's Kafka port drops packets, franz-go and sarama can stay with it. No member sees that fault, and clients must be able to reach every listed member.
- **Tests:** `TestGatewayDoesNotRedirectKafkaJSToAFollower`, and the case `kafkajs_consumer_stays_with_failed_follower`.
