# `fromJson` gave no value for valid JSON

Found by an independent tester (a model) of the libraries' behaviour, with an integer of 2^64 and with a lone surrogate.

## Cause

simdjson rejects both, and the function took every error for invalid JSON. It did so too beyond 100 levels.

## Fix

After such an error, the text is respelled as Go reads it and parsed again. The depth limit is 1,000, and beyond it the line gets
`TemplateFormatErr`.

## Test

`TemplateTest.FromJsonAcceptsAllValidJson`.
