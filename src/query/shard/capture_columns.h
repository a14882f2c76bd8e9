// What the pattern and regexp stages extract. A capture is usually the same part of a template for all of its rows, so
// a stage runs once for each template, and only the variables in that part are rendered.
#pragma once

#include "query/shard/label_reader.h"

namespace wintrail {

// Defined on the selected rows of `granule`. `name` is one of the extractor's.
LabelColumn read_capture_column(OpenGranule& granule, CaptureExtractor& extractor, const std::string& name);

}  // namespace wintrail
