# A watch or a continuous backup ended with an old error, or with a timeout that its own reader had caused.

A model testing the operator's tools saw `COMPACTED` and `UNAUTHENTICATED` during a rolling restart, long after their causes had ended. `BatchStream` kept
the errors of a pass over the endpoints, however long a node had streamed in between. It also counted the time in a blocked consumer as an outage.

A subscription that worked now clears the errors, so every node is tried again before the stream ends. The outage timeout restarts when the consumer
returns. A backup's stream reports the certificate or cluster mismatch of a minority only if it has no other error, because those codes end a backup.

Tests: `errorBeforeASuccessfulSubscriptionDoesNotEndTheStream` and `timeInTheConsumerIsNotAnOutage` in `StreamFailoverTest`.
