# A bulk action's `_id` hid that of its document

Found by an independent tester (a model) of the clients. A filter on the document's own `_id` found nothing.

**Cause.** Both were stored under one name.

**Fix.** The document's field keeps its name, and a different one of the action becomes `_id_raw`. The same holds for `_index`.

**Cost.** Stored lines do not change. A filter on such an action's id needs the new name.

**Test.** `test_document_keeps_its_own_id_beside_that_of_its_action`.

OTLP values with one name [hid each other in the same way](bug-otlp-values-hide-each-other.md).
