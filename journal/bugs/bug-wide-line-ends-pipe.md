# One wide line ended a pipe

**Found by** an independent tester (a model), on real processes.

**How it showed.** An application logged a `Uint8Array` of 300 kB, which is a line with 300,000 members. `insert` exited with 2, and 150 of 300 ordinary lines were lost.

**Cause.** The limit of 250,000 fields failed the whole request, and also the client's framer. A shipper's batch was dropped in the same way.

**Fix.** Such a line, array element or bulk document is stored as a message with a warning, like one that is nested too deeply. Release 0.4.0 refuses the whole body, so no
retry meets rows that it has routed otherwise. A pipe's line that exceeds the size of a request is saved in a file, and the command goes on and exits with 6.

**Options.** Splitting the batch in the client would have helped no other shipper, and would change batch keys. Keeping only the wide member as JSON text fails if the members
are at the top level.

**Cost.** The line has the default service and its arrival time. A line of over 512 MiB, or an object of several lines and over 64 MiB, still ends the command.

**Tests.** `IrregularInput.LineWithTooManyFieldsIsAMessageAmongItsNeighbours`, `BatchReaderTest.PassesALineWithTooManyFields` and
`test_oversized_line_of_a_pipe_is_saved_and_later_lines_are_stored`.
