# franz-go and sarama stay with a follower that they cannot reach

- **Found by:** An independent model tester reported it as a lead, and another model reproduced it.
- **Symptom:** A firewall refused or dropped connections to a follower's Kafka port only. Consumers of both libraries read nothing in 150 s, although two gateways were healthy.
- **Cause:** Gossip lists the follower as alive, so each gateway names it as the preferred read replica, and Metadata does not change. Neither library returned to the gateway for its records. franz-go keeps a replica for 30 minutes unless the leader changes.
- **State:** Open, and no fix was built. A gateway could dial the follower's Kafka address, but that address is meant for clients: a gateway may be unable to reach a working one, or reach one that clients cannot.
  Serving these libraries from the gateways, as for kafkajs, would take most Go consumers off the followers in every healthy cluster.
- **Test:** The case `kafka_consumers_stay_with_follower_whose_port_is_blocked`, which is expected to fail.
