# The web UI's exclusion of a field did not parse after `drop`

Found by an independent tester (a model) of the web UI.

**Cause.** The page appended `!~ any_field(...)`, which the parser reads as a matcher of the last label of a `drop` or `keep` stage.

**Fix.** A line filter that matches everything ends that stage first. It costs nothing.

**Test.** `test_exclusion_by_path_parses_after_a_list_of_labels`.
