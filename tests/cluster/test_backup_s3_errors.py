"""Backups to an S3 mock that throttles requests and damages uploads."""

import base64
import hashlib
import json
import os
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from local_cluster import LocalCluster, make_lines, wait_until

BASE_PORT = 15020
S3_PORT = 15039
LARGE_CLUSTER_PORT = 12040
S3_ENVIRONMENT = {"AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{S3_PORT}", "no_proxy": "*", "AWS_ACCESS_KEY_ID": "key",
                  "AWS_SECRET_ACCESS_KEY": "secret"}


class BucketHandler(BaseHTTPRequestHandler):
    """Lists one object on each page."""

    protocol_version = "HTTP/1.1"

    def make_listing(self, parameters):
        keys = sorted(key for key in list(self.server.objects)
                      if key.startswith(parameters["prefix"]) and key > parameters.get("continuation-token", ""))
        contents = "".join(f"<Contents><Key>{key}</Key><Size>{len(self.server.objects[key])}</Size>"
                           f"<StorageClass>{self.server.storage_classes.get(key, 'STANDARD')}</StorageClass></Contents>"
                           f"<NextContinuationToken>{key}</NextContinuationToken>" for key in keys[:1])
        return f"<ListBucketResult>{contents}<IsTruncated>{int(len(keys) > 1)}</IsTruncated></ListBucketResult>"

    def serve_multipart_request(self, key, parameters):
        if "uploads" in parameters:
            self.server.upload_parts[key] = {}
            return "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
        if self.command == "PUT":
            self.server.upload_parts[key][int(parameters["partNumber"])] = self.body
        elif self.command == "POST":
            self.server.objects[key] = b"".join(body for _, body in sorted(self.server.upload_parts[key].items()))
            return "<CompleteMultipartUploadResult/>"
        return ""

    def read_body(self):
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def make_response(self):
        url = urllib.parse.urlsplit(self.path)
        key = url.path.removeprefix("/bucket/")
        self.body = self.read_body()
        error = self.server.inject_fault(self)
        if self.headers.get("Content-MD5") not in (None, base64.b64encode(hashlib.md5(self.body).digest()).decode()):
            error = 400, "BadDigest"
        if error:
            return error[0], f"<Error><Code>{error[1]}</Code></Error>".encode()
        parameters = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        if "uploads" in parameters or "uploadId" in parameters:
            return 200, self.serve_multipart_request(key, parameters).encode()
        if self.headers.get("If-None-Match") == "*" and key in self.server.objects:
            return 412, b"<Error><Code>PreconditionFailed</Code></Error>"
        if self.command == "PUT":
            self.server.objects[key] = self.body
            return 200, b""
        if self.command == "DELETE":
            self.server.objects.pop(key, None)
            return 200, b""
        if key:
            return 200, self.server.objects[key]
        return 200, self.make_listing(parameters).encode()

    def do_GET(self):
        if (response := self.server.replace_response(self)) is not None:
            self.close_connection = True
            self.wfile.write(response)
            return
        status, body = self.make_response()
        headers = ""
        if status == 200 and "Range" in self.headers:
            offset = int(self.headers["Range"].removeprefix("bytes=").removesuffix("-"))
            status, headers = 206, f"Content-Range: bytes {offset}-{len(body) - 1}/{len(body)}\r\n"
            body = body[offset:]
        sent_body = body[:self.server.max_response_bytes] if self.path.startswith("/bucket/parts/") else body
        self.close_connection = sent_body != body
        if self.server.declares_cut_length or sent_body == body:
            headers += f"Content-Length: {len(body)}\r\n"
        self.wfile.write(f"HTTP/1.1 {status} Status\r\n{headers}\r\n".encode() + sent_body)

    do_PUT = do_POST = do_DELETE = do_GET


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("s3-errors") / "cluster", BASE_PORT, ["--shards", "1"]) as local_cluster:
        local_cluster.environment |= S3_ENVIRONMENT
        local_cluster.run_command("insert", stdin=make_lines("api", 10))
        yield local_cluster


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", S3_PORT), BucketHandler) as mock:
        mock.objects, mock.upload_parts, mock.inject_fault = {}, {}, lambda request: None
        mock.storage_classes = {}
        mock.max_response_bytes, mock.declares_cut_length = None, True
        mock.replace_response = lambda request: None
        threading.Thread(target=mock.serve_forever).start()
        yield mock
        mock.shutdown()


@pytest.mark.parametrize("error", [(400, "ThrottlingException"), (409, "OperationAborted")])
def test_transient_error_is_retried(cluster, server, error):
    errors = [error]
    server.inject_fault = lambda request: errors.pop() if errors and request.command == "PUT" else None
    cluster.run_command("admin", "backup", "s3://bucket")
    assert not errors


def test_manifest_is_retried_for_the_retry_timeout(cluster, server):
    attempt_times = []

    def throttle_manifest(request):
        if request.command != "PUT" or "manifests" not in request.path:
            return None
        attempt_times.append(time.monotonic())
        return (503, "SlowDown") if attempt_times[-1] - attempt_times[0] < 14 else None

    server.inject_fault = throttle_manifest
    cluster.run_command("admin", "backup", "s3://bucket", "--retry-timeout", "2m")


def test_listing_continues_at_the_page_that_failed(cluster, server):
    server.objects |= {f"manifests/other-{index}": b"" for index in range(3)}
    paths = []

    def throttle_third_request(request):
        paths.append(request.path)
        return (503, "SlowDown") if len(paths) == 3 else None

    server.inject_fault = throttle_third_request
    cluster.run_command("admin", "backup", "s3://bucket")
    assert paths[3] == paths[2] != paths[0]


@pytest.mark.parametrize("directory", ["parts", "manifests"])
def test_upload_that_is_damaged_in_transit_is_repeated(cluster, server, directory):
    damaged_paths = []

    def damage_first_upload(request):
        if request.command == "PUT" and directory in request.path and not damaged_paths:
            damaged_paths.append(request.path)
            request.body = request.body[:-1] + bytes([request.body[-1] ^ 1])

    server.inject_fault = damage_first_upload
    cluster.run_command("admin", "backup", "s3://bucket")
    cluster.run_command("admin", "verify-backup", "s3://bucket")
    assert damaged_paths


def test_object_that_the_server_cannot_read_counts_as_damaged(cluster, server):
    cluster.run_command("admin", "backup", "s3://bucket")
    unreadable_paths = {f"/bucket/{key}" for key in server.objects if key.startswith("parts/")}

    def fail_until_rewritten(request):
        if request.command == "PUT":
            unreadable_paths.discard(request.path)
        return (500, "InternalError") if request.path in unreadable_paths else None

    server.inject_fault = fail_until_rewritten
    refusal = cluster.run_command("admin", "verify-backup", "s3://bucket", "--retry-timeout", "1s",
                                  expected_exit_code=None)
    assert refusal.returncode != 0 and b"because of 1 of its objects" in refusal.stderr
    cluster.run_command("admin", "backup", "s3://bucket", "--verify", "--retry-timeout", "1s")
    cluster.run_command("admin", "verify-backup", "s3://bucket")


# A listing does not show that an object of the second class is in an archive tier.
@pytest.mark.parametrize("storage_class, flags", [("GLACIER", []), ("INTELLIGENT_TIERING", ["--verify"])])
def test_archived_file_is_copied_again(cluster, server, storage_class, flags):
    cluster.run_command("admin", "backup", "s3://bucket")
    server.storage_classes = {key: storage_class for key in server.objects if key.startswith("parts/")}

    def refuse_until_rewritten(request):
        key = request.path.removeprefix("/bucket/")
        if request.command == "PUT":
            server.storage_classes.pop(key, None)
        return (403, "InvalidObjectState") if key in server.storage_classes else None

    server.inject_fault = refuse_until_rewritten
    assert b"InvalidObjectState" in cluster.run_command("admin", "verify-backup", "s3://bucket",
                                                        expected_exit_code=2).stderr
    cluster.run_command("admin", "backup", "s3://bucket", *flags)
    cluster.run_command("admin", "verify-backup", "s3://bucket")


def test_download_that_is_cut_continues_at_its_offset(cluster, server):
    cluster.run_command("admin", "backup", "s3://bucket")
    server.max_response_bytes = max(len(body) for key, body in server.objects.items() if key.startswith("parts/")) // 8
    server.inject_fault = lambda request: time.sleep(0.3) if request.path.startswith("/bucket/parts/") else None
    cluster.run_command("admin", "verify-backup", "s3://bucket", "--retry-timeout", "1s")


@pytest.mark.parametrize("ignores_range", [False, True])
def test_resumed_download_survives_a_transient_error_and_a_whole_response(cluster, server, ignores_range):
    cluster.run_command("admin", "backup", "s3://bucket")
    server.max_response_bytes = 100

    def disturb_resumed_request(request):
        if "Range" not in request.headers or server.max_response_bytes is None:
            return None
        server.max_response_bytes = None
        return None if ignores_range else (400, "RequestTimeout")

    def inject_fault(request):
        error = disturb_resumed_request(request)
        if ignores_range:
            del request.headers["Range"]
        return error

    server.inject_fault = inject_fault
    cluster.run_command("admin", "verify-backup", "s3://bucket", "--retry-timeout", "5s")
    assert server.max_response_bytes is None


@pytest.mark.parametrize("declares_length", [True, False])
def test_error_response_that_is_cut_before_its_code_is_retried(cluster, server, declares_length):
    server.declares_cut_length = declares_length
    cluster.run_command("admin", "backup", "s3://bucket")
    errors = [(400, "RequestTimeout")]

    def cut_first_error(request):
        is_faulty = errors and request.path.startswith("/bucket/parts/")
        server.max_response_bytes = 10 if is_faulty else None
        return errors.pop() if is_faulty else None

    server.inject_fault = cut_first_error
    cluster.run_command("admin", "verify-backup", "s3://bucket", "--concurrency", "1")
    assert not errors


def test_download_without_a_length_that_is_cut_is_repeated(cluster, server):
    cluster.run_command("admin", "backup", "s3://bucket")
    server.max_response_bytes, server.declares_cut_length = 100, False
    part_paths = []

    def cut_first_download(request):
        if request.path.startswith("/bucket/parts/"):
            server.max_response_bytes = None if part_paths else 100
            part_paths.append(request.path)

    server.inject_fault = cut_first_download
    result = cluster.run_command("admin", "verify-backup", "s3://bucket", "--concurrency", "1", expected_exit_code=None)
    assert part_paths
    assert result.returncode == 0


def cut_first_attempts(server, method, path_part, make_cut_response):
    """Answers every other matching request with `make_cut_response(body)`, and closes. Returns the matching paths."""
    paths = []

    def replace_response(request):
        if request.command != method or path_part not in request.path:
            return None
        paths.append(request.path)
        if paths.count(request.path) % 2 == 0:
            return None
        return make_cut_response(request.make_response()[1] if method == "GET" else request.read_body())

    server.replace_response = replace_response
    return paths


@pytest.mark.parametrize("path_part", ["/parts/", "/manifests/", "list-type"])
@pytest.mark.parametrize("header, body_bytes", [
    (b"HTTP/1.1 200 OK\r\n", 0), (b"HTTP/1.1 200 OK\r\n\r\n", 0), (b"HTTP/1.1 200 OK\r\n\r\n", 3),
    (b"HTTP/1.1 200 OK\r\n\r\n", 18), (b"HTTP/1.1 200 OK\r\n\r\n", -1), (b"HTTP/1.1 400 Bad Request\r\n\r\n", 0),
    (b"HTTP/1.1 404 Not Found\r\n", 0), (b"HTTP/1.1 400 Bad Request\r\n\r\n<Er", 0)])
def test_cut_response_without_a_length_is_retried(cluster, server, path_part, header, body_bytes):
    cluster.run_command("admin", "backup", "s3://bucket")
    paths = cut_first_attempts(server, "GET", path_part, lambda body: header + body[:body_bytes])
    cluster.run_command("admin", "verify-backup", "s3://bucket", "--retry-timeout", "10s")
    assert len(paths) >= 2


@pytest.mark.parametrize("response", [b"HTTP/1.1 100 Continue\r\n", b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 50"])
def test_manifest_upload_without_a_final_response_is_repeated_before_pruning(cluster, server, response):
    cluster.run_command("admin", "backup", "s3://bucket")
    cut_first_attempts(server, "PUT", "/manifests/", lambda body: response)
    cluster.run_command("admin", "backup", "s3://bucket", "--keep", "1", "--yes")
    assert b"Backup 2 is intact" in cluster.run_command("admin", "verify-backup", "s3://bucket").stdout


@pytest.mark.parametrize("directory", ["parts/", "manifests/"])
def test_truncated_object_is_damaged_without_a_retry(cluster, server, directory):
    cluster.run_command("admin", "backup", "s3://bucket")
    key = next(key for key in server.objects if key.startswith(directory))
    server.objects[key] = server.objects[key][:-1]
    errors = cluster.run_command("admin", "verify-backup", "s3://bucket", expected_exit_code=2).stderr.decode()
    assert key in errors and "retrying" not in errors


def test_count_with_a_leading_zero_is_decimal(cluster, tmp_path):
    for _ in range(10):
        cluster.run_command("admin", "backup", tmp_path / "backup", "--keep", "010", "--yes")
    assert len(json.loads(cluster.run_command("admin", "list-backups", tmp_path / "backup", "--json").stdout)) == 10


def test_each_request_of_a_multipart_upload_is_retried(server, tmp_path):
    with LocalCluster(tmp_path / "cluster", LARGE_CLUSTER_PORT, ["--shards", "1"], ["--merge-fan-in", "4"]) as large:
        large.environment |= S3_ENVIRONMENT
        for _ in range(4):
            lines = (json.dumps({"message": base64.b64encode(os.urandom(2000)).decode()}) for _ in range(9000))
            assert large.send_request("POST", "/api/v1/insert", "\n".join(lines)).status == 200

        def has_large_part():
            parts = json.loads(large.send_request("GET", "/api/v1/shards/0").body)["parts"]
            if max(part["bytes"] for part in parts) > 64 << 20:
                return True
            large.run_command("insert", stdin=make_lines("api", 1))  # Completes a run, so that it is merged.
            return False

        wait_until(has_large_part, "a part needs a multipart upload")
        requests = []

        def throttle_first_attempts(request):
            requests.append((request.command, request.path))
            return (503, "SlowDown") if "upload" in request.path and requests.count(requests[-1]) % 2 else None

        server.inject_fault = throttle_first_attempts
        large.run_command("admin", "backup", "s3://bucket", "--retry-timeout", "20s")
        assert [method for method, path in requests if "upload" in path] == ["POST"] * 2 + ["PUT"] * 4 + ["POST"] * 2
        large.run_command("admin", "verify-backup", "s3://bucket")


@pytest.mark.parametrize("prefix", ["./logs", "old/../logs", "logs/."])
def test_dot_segment_is_refused_before_any_upload(cluster, server, prefix):
    assert b"segment" in cluster.run_command("admin", "backup", f"s3://bucket/{prefix}", expected_exit_code=2).stderr
    assert not server.objects
