// Classifies the rows of a granule by their templates, without reading a variable.
#pragma once

#include "query/shard/label_reader.h"

namespace wintrail {

// Returns SignatureClassifier::get_label_value for each of `rows`.
LabelColumn build_signature_column(OpenGranule& granule, SignatureClassifier& classifier, const RowList& rows);

}  // namespace wintrail
