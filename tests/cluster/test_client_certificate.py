"""A reload adopts a certificate of the client port only if its clients can still verify it."""

import ssl

import pytest
from local_cluster import LocalCluster, wait_until
from test_certificates import LEAF_EXTENSIONS, connect_tls, issue_certificate, reload_process

BASE_PORT = 30060
EXTENSIONS = [*LEAF_EXTENSIONS, "subjectAltName=IP:127.0.0.1"]


@pytest.mark.parametrize("root_extensions", [[], ["authorityKeyIdentifier=none"]], ids=["key-id", "no-key-id"])
def test_client_certificate_is_adopted_only_with_a_chain_to_its_authority(tmp_path, root_extensions):
    def issue_authority(directory, name, issuer=None):
        directory.mkdir(exist_ok=True)
        extensions = [] if issuer else root_extensions
        return issue_certificate(directory / f"{name}.pem", directory / f"{name}.key", issuer, extensions)

    def read_serial_number():
        with connect_tls(cluster, "node-0", "listen", ssl.create_default_context(cafile=authority[0])) as connection:
            return connection.getpeercert()["serialNumber"]

    def is_adopted(issuer, *intermediates):
        serial_number = read_serial_number()
        notice = "TLS files of the client link"
        notice_count = cluster.read_log("node-0").count(notice)
        issue_certificate(certificate, key, issuer, EXTENSIONS)
        certificate.write_text(certificate.read_text() + "".join(path.read_text() for path, _ in intermediates))
        reload_process(cluster, "node-0")
        wait_until(lambda: cluster.read_log("node-0").count(notice) > notice_count, "node-0 has handled SIGHUP")
        return read_serial_number() != serial_number

    authority = issue_authority(tmp_path, "authority")
    intermediate = issue_authority(tmp_path, "intermediate", authority)
    other_intermediate = issue_authority(tmp_path, "other-intermediate", authority)
    certificate, key = issue_certificate(tmp_path / "public.pem", tmp_path / "public.key", authority, EXTENSIONS)
    node_flags = ["--client-tls-cert-file", certificate, "--client-tls-key-file", key, "--shutdown-delay", "0s"]
    with LocalCluster(tmp_path / "cluster", BASE_PORT, ["--secure", "--shards", "1"], node_flags) as cluster:
        assert not is_adopted(issue_authority(tmp_path, "unknown"))
        assert not is_adopted(issue_authority(tmp_path / "other-key", "authority"))
        assert is_adopted(authority, authority)
        assert is_adopted(authority)
        assert is_adopted(intermediate, intermediate)
        assert not is_adopted(intermediate)
        assert not is_adopted(other_intermediate, intermediate)
        assert is_adopted(other_intermediate, other_intermediate)
