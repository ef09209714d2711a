# loss-3543: With credentials, an outage still dropped records with acks=0

An independent model tester found it. It is [loss-3504](loss-3504-outage-without-acks-with-tokens.md), with the case `secure_producer_without_acks_loses_records_in_outage`.
