# A reload adopted a certificate that had lost its IP address

Found by an independent tester (a model) of the operator's tools. Clients then rejected the node.

**Cause.** The check also matched an address against the common name and DNS names, which no client does.

**Fix.** An address must be an IP entry, and a name a DNS entry.

**Second fix.** A tester of that change found that a working certificate with only a common name now had the defect already, which excused it in any successor.
A missing name and a missing DNS entry are now two defects.

**Tests.** `test_certificate_that_clients_would_reject_is_not_adopted` and `TlsContext.ReloadRefusesTheLossOfANameThatWasOnlyTheCommonName`.
