// What the json and logfmt stages extract, from the columns that a part has for structured messages.
#pragma once

#include "query/shard/label_reader.h"

namespace wintrail {

// Granule::index of the tuples of a rollup, whose messages cannot be searched.
inline constexpr uint32_t kTupleGranuleIndex = UINT32_MAX;

// The keys from which `parser` takes the label `name`.
absl::InlinedVector<ColumnKey, 2> find_parsed_keys(OpenGranule& granule, const ColumnParser& parser,
                                                   const std::string& name);
// A row on which the parser skips the value lacks it in the result.
LabelColumn read_parsed_column(OpenGranule& granule, const ColumnParser& parser, const ColumnKey& key);
// True if a row has the label `value`, or if that is empty none, exactly if the text of `key` is `value` or absent.
bool is_parsed_text_comparable(const ColumnParser& parser, const ColumnKey& key, std::string_view value);
// True if the label's name follows from the path of `key` in the ordinary way.
bool has_plain_path(const ColumnKey& key);

// Has kUndecidedValue on the rows from which `parser` may take the label `name` although no column has it.
LabelColumn find_unparsed_rows(OpenGranule& granule, const ColumnParser& parser, const std::string& name);
// Has kUndecidedValue on the events from which `parser` may take the label `name` although their message lacks it.
LabelColumn find_event_member_rows(OpenGranule& granule, const ColumnParser& parser, const std::string& name);
// The column of a field with a plain path, as it is after `parser`, which restores the members of events.
LabelColumn read_member_column(OpenGranule& granule, const ColumnParser& parser, const ColumnKey& key,
                               bool is_first_parser);
// The __error__ that `parser` sets.
LabelColumn read_parser_errors(OpenGranule& granule, const ColumnParser& parser);

}  // namespace wintrail
