# A parsed label repeated the key of a stored object

**Found by** an independent tester (a model) of the clients.

**How it showed.** A line had the field `"user":{"id":7}` and the message `{"user":"alice"}`. After `| json`, the native line had the key `user` twice, so JSON readers lost the object.

**Cause.** Conflicts are found by label name, and the object's label is `user_id`. The renderer writes paths.

**Fix.** The renderer adds `_extracted` to the key of a stage's label until it is unique. A filter can use the key that the line shows, as the web UI does.
The label keeps its name, because `| json | user="alice"` was right and must stay so.

**Cost.** One hash set for each returned native line with a stage's label. The rules of earlier releases keep the repeated key until an upgrade ends.

**Test.** `test_label_of_a_stage_does_not_repeat_the_key_of_an_object` in `tests/cluster/test_query_metadata.py`.
