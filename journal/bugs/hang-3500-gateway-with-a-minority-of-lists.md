# hang-3500: a restarted gateway that reached only two distant voters never served

An independent model tester found it. It was a regression of [security-3082](security-3082-one-voters-list.md). To collect a majority of lists quickly, the member left each voter after its unconfirmed list, and so never got the confirmation that followed.
It now does that only the first time that it hears from a voter.

Test: `restarted_gateway_with_minority_of_voters_refuses_tokens`.
