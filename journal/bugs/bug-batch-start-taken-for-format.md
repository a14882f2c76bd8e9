# A line that began a batch of `insert` was taken for a binary format or an array

Found by an independent tester (a model) of the recent client fixes. A line such as `BZh91AY&SY upload` ended a text
pipe, and `[{"id":1}]` became rows without a message.

## Cause

The node checked the start of each batch, although the client had checked the start of its input. The client sent a
batch that began like an array as JSON.

## Fix

The client marks every batch with `arrays=split`, and the node then detects no format. Such an array line is sent as
text.

## Cost

None.

## Test

`test_line_that_starts_a_later_batch_is_text_whatever_it_resembles` in `tests/cluster/test_insert_inputs.py`.
