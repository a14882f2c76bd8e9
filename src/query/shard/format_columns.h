// Expands a template of line_format or label_format once for each distinct tuple of the labels that it reads.
#pragma once

#include "query/shard/label_reader.h"

namespace wintrail {

// Defined on the selected rows of `granule`. A row on which the template fails is undecided.
LabelColumn read_format_column(OpenGranule& granule, const ColumnFormat& format);

}  // namespace wintrail
