# A label's value depended on whether columns or stages gave it

**Found by** an independent tester (a model) who compared equivalent queries.

**How it showed.** On a line with the field `gr__e` and the logfmt pair `größe=`, `sum by (gr__e)` gave the field after `| logfmt`, and the pair after
`| decolorize | logfmt`.

**Cause.** The two names do not conflict when the pair is added, and the stages then took the last label that folds to the queried name. Columns took the field.

**Fix.** A stage's label that matches only by folding yields to every earlier label, which is the documented order. Sending such rows to the stages would have
made the plans agree too, but on the wrong value. It costs nothing.

**Test.** `EventLabelsTest.FieldOutranksAParsedLabelThatFoldsToItsName`.
