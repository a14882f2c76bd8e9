# A reload adopted certificates that nobody could verify

**Found by** an independent tester (a model) of administration.

**How it showed.** With a `ca-key.pem` of another authority, `refresh-credentials` succeeded, and after SIGHUP every new connection failed.

**Cause.** The command never compared the key with `ca.pem`, and a reload only compared the node's key with its certificate.

**Fix.** The command checks the authority. A reload refuses a certificate with a defect that the present one lacks: its signature, its
validity, its key usage or the advertised name.

**Cost.** None.

**Test.** `tests/cluster/test_certificates.py`.

**Second fix.** The node has no certificate of the authority behind `--client-tls-cert-file`, so it adopted any chain. Its clients evidently trust
the issuer at the end of the present chain. A new chain must now lead to that issuer, by name and key identifier, or to one of the system's authorities. That also
catches a forgotten intermediate. Changing a private authority, or a self-signed certificate's key, now takes a restart
(`tests/cluster/test_client_certificate.py`).

**Third fix.** etcd read the operator's files in each handshake. It now reads a private copy in the data directory, which the coordinator replaces once
a reload has passed. The certificate and key share one file, so that one rename replaces both. A renewal now needs the documented SIGHUP
(`test_etcd_keeps_its_certificate_if_the_new_one_is_unverifiable`).

**Fourth fix.** An independent tester (a model) found that the second fix refused a renewal without the root, if the present chain ended in a root
that has no authority key identifier. A root is now identified by its subject key, and identifiers are compared only if both exist (the same test).
