# A parsed label replaced the routing label

**Found by** an independent tester (a model), with a gateway whose logfmt lines name their upstream as `service=cart`.

**How it showed.** `sum by (service)` after `| logfmt` gave the gateway's errors to `cart`, and `--context` refused such lines.

**Cause.** On a pushed line the native `service` is a built-in label, which ranked below parsed ones. The Loki API had the same fault with `service_name`, on every
line that lacks that stream label.

**Fix.** A parsed label with the routing label's name gets `_extracted`, in the stages and in the columns. A line of `unknown_service` stays the exception: nobody
named that service, and the parsed name is the only one that it has. It costs nothing.

**Test.** `EventLabelsTest.ParsedLabelDoesNotReplaceTheRoutingLabel`.
