# wrong-3541: A short pause reordered the sends of kafkajs

An independent model tester found it. After a gateway's pause of 900 ms, 35 of 123 acknowledged records were stored behind later ones.
It has the cause and the fix of [wrong-3540](wrong-3540-short-pause-refuses-kafkajs.md). The case is `short_gateway_pause_reorders_kafkajs_sends`.
