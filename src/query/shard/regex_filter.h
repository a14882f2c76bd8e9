// Decides a line filter's regular expression once for each template and each distinct line of a long message.
#pragma once

#include "query/pipeline/template_automaton.h"
#include "query/shard/open_granule.h"

namespace wintrail {

// Returns those of `rows` in whose message `automaton` finds a match, and leaves in `rows` those that it cannot decide.
RowList take_matching_rows(OpenGranule& granule, TemplateAutomaton& automaton, RowList& rows);

}  // namespace wintrail
