# Constant fields hid the field that explained a change

Found by two independent testers (models). In a wide access log, status 500 rose from 1% to 33%, and the answer was empty.

**Cause.** The comparison took 16 fields, broke ties by name, and did not name the others.

**Fix.** Skipping the fields that are constant in the sample would be wrong twice. The version of a new error is constant
in its lines, and a status that was raised earlier in the range is constant in the newest ones. So both sides are
sampled. Fields with one value on both share a scan, 32 at a time, and the others are ranked by how much the samples
differ. The answer names every field that it leaves out, and its other limits.

**Cost.** A second sample of 300 lines, and up to eight more scans for each comparison of fields.

**Test.** `test_constant_fields_displace_no_other_and_omitted_fields_are_named`.
