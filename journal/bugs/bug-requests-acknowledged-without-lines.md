# Two kinds of request got 200 and stored nothing

**Found by** an independent tester (a model), on real processes.

**How it showed.** `curl -T app.log http://NODE/` got `acknowledged`. An HTTP/1.0 `POST` with lines and no `Content-Length` got `"accepted":0`.

**Cause.** `PUT /NAME` creates an Elasticsearch index, and ignored its body. A request without a length has no body in HTTP.

**Fix.** That `PUT` accepts only an empty body, or an object of `settings`, `mappings` and `aliases`. An insert needs a length or a chunked body. `/_refresh` now succeeds,
because clients reported its 404 as a failure after their lines were stored.

**Tests.** `test_put_of_an_index_accepts_only_its_definition` and `test_insert_without_a_length_is_refused`.
