# A reload adopted certificates that nobody could verify

**Found by** an independent tester (a model) of administration.

**How it showed.** With a `ca-key.pem` of another authority, `refresh-credentials` succeeded, and after SIGHUP every new connection failed.

**Cause.** The command never compared the key with `ca.pem`, and a reload only compared the node's key with its certificate.

**Fix.** The command checks the authority. A reload refuses a certificate with a defect that the present one lacks: its signature, its
validity, its key usage or the advertised name.

**Cost.** None. etcd reads its own files in each handshake, so only the command's check protects it.

**Test.** `tests/cluster/test_certificates.py`.
