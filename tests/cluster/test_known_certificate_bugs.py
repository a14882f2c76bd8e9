"""A certificate that a reload adopts although its clients reject it."""

import ssl

from known_bugs import expect_known_bug, known_bug
from local_cluster import LocalCluster, wait_until
from test_certificates import LEAF_EXTENSIONS, connect_tls, issue_certificate, reload_process

BASE_PORT = 30060
EXTENSIONS = [*LEAF_EXTENSIONS, "subjectAltName=IP:127.0.0.1"]


def is_certificate_accepted(cluster, context):
    try:
        connect_tls(cluster, "node-0", "listen", context).close()
    except ssl.SSLCertVerificationError:
        return False
    return True


def issue_authority(directory, name):
    return issue_certificate(directory / f"{name}.pem", directory / f"{name}.key")


@known_bug("a reload checks no chain for --client-tls-cert-file")
def test_client_certificate_of_an_unknown_authority_is_not_adopted(tmp_path):
    authority = issue_authority(tmp_path, "authority")
    certificate, key = issue_certificate(tmp_path / "public.pem", tmp_path / "public.key", authority, EXTENSIONS)
    node_flags = ["--client-tls-cert-file", certificate, "--client-tls-key-file", key, "--shutdown-delay", "0s"]
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--secure", "--shards", "1"], node_flags) as cluster:
        context = ssl.create_default_context(cafile=authority[0])
        assert is_certificate_accepted(cluster, context)
        issue_certificate(certificate, key, issue_authority(tmp_path, "unknown"), EXTENSIONS)
        reload_process(cluster, "node-0")
        wait_until(lambda: "TLS files of the client link" in cluster.read_log("node-0"), "node-0 has handled SIGHUP")
        with expect_known_bug():
            assert is_certificate_accepted(cluster, context)
