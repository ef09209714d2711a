# franz-go and sarama stay with a follower that they cannot reach

- **Found by:** An independent model tester reported it as a lead, and another model reproduced it.
- **Symptom:** A firewall refused or dropped connections to a follower's Kafka port only. Consumers of both libraries read nothing in 150 s, although two gateways were healthy.
- **Cause:** Gossip lists the follower as alive, so each gateway names it as the preferred read replica, and Metadata does not change. Neither library returned to the gateway for its records. franz-go keeps a replica for 30 minutes unless the leader changes.

| Option | Verdict |
|---|---|
| A gateway dials the follower's Kafka address | Rejected (reasoned). That address is meant for clients, and a firewall usually admits members and blocks clients. |
| Gateways serve these libraries, as they do kafkajs | Rejected (reasoned). It takes most Go consumers off the followers in every healthy cluster. |
| The gateway tells the follower to expect the client at each redirect | Rejected (reasoned). It misses a port that is blocked later, and a new follower to which node 1 moves without a redirect. |
| The follower alone reports clients that do not fetch | Rejected (reasoned). Producers never fetch, so a consumer with a producer's ID would rarely reach a follower. |
| The member that answers Metadata asks both | Chosen |

- **Fix:** A stuck client keeps loading metadata. The member that answers asks the client's gateway whether it has redirected that routing key within 35 minutes, and the follower whether the key is overdue there.
  If both say so, node 1 gets the gateway's address. The leader does not change, so producers with the same key notice nothing. Both libraries read again after 13 s, or 18 s after a block during their reads.
  With dropped packets it took 91 and 95 s, in steps of sarama's dial timeout of 30 s. The follower's verdict therefore lasts 3 minutes, instead of the first choice of one.
- **A second form:** `TestKafkaWithFranz` then failed once, on a busy machine: after the last follower was killed, franz-go read nothing for 60 s. Only the change of the leader moved it from node 1, and that happens once.
  A gateway whose member list was up to 100 ms older could redirect it afterwards. While all known followers are down, these libraries now get a gateway's address for node 1.
  With that list kept for 700 ms, the test failed in 2 of 10 runs without this change, and in none of 10 with it.
- **Cost:** A Metadata request of these libraries opens one or two connections to other members, at most once a second for each key. A blocked consumer stalls again each time it tries its follower, every 5 to 10 minutes.
  A client is not helped if another with the same ID and token name does reach the follower.
- **Tests:** Those of `routing_test.go`, and the case `kafka_consumers_stay_with_follower_whose_port_is_blocked`.
