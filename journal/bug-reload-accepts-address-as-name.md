# A reload adopted a certificate that had lost its IP address

Found by an independent tester (a model) of the operator's tools. Clients then rejected the node.

**Cause.** The check also matched an address against the common name and DNS names, which no client does.

**Fix.** An address must be an IP entry, and a name a DNS entry.

**Test.** `test_certificate_that_clients_would_reject_is_not_adopted`.
