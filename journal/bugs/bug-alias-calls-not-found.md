# Some of Elasticsearch's alias and health calls got 404

Found by an independent tester (a model) of the clients. The manual says that such calls succeed, but `POST /_aliases`, `PUT /INDEX/_alias/NAME` and `GET /_cluster/health/INDEX` did not.

**Cause.** Only `/_alias/NAME` and `/_cluster/health` had routes.

**Fix.** The other forms have the same constant responses. None of these paths can carry a document.

**Cost.** None.

**Test.** `test_elasticsearch_alias_and_health_calls_succeed` in `tests/clients/test_insert_endpoints.py`.
