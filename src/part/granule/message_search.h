// Decides a substring search from the dictionaries of templates and lines, as far as they can without variables.
#pragma once

#include <functional>
#include <string_view>

#include "part/codec/string_list.h"
#include "part/template_match.h"

namespace wintrail::columnar {

// Returns, for each template, whether its messages contain non-empty `substring`. `do_hex_values_contain` says whether
// a text may occur in a hex value of the granule. If `ranges` has an element for each template, it may set that of
// one with kDependsOnVariables to the bytes that have every occurrence.
Buffer<TemplateMatch> match_templates(const StringList& templates, std::string_view substring, bool ignores_ascii_case,
                                      const std::function<bool(std::string_view)>& do_hex_values_contain,
                                      std::span<TextRange> ranges = {});

// Returns the longest part of `substring` that no variable can overlap.
std::string_view find_required_literal(std::string_view substring);

std::string_view find_longest_digit_run(std::string_view text);

// Returns a part of `substring` that lies within one hex value or within the template wherever it occurs, or nothing.
std::string_view find_hex_run(std::string_view substring, bool ignores_ascii_case);

// The same as match_templates for each entry of a line dictionary. A substring with a line feed may span entries, so
// that none decides. A message matches as the greatest of its template and its lines does.
Buffer<TemplateMatch> match_lines(const StringList& lines, std::string_view substring, bool ignores_ascii_case);

// Returns the match of each row's template.
Buffer<TemplateMatch> expand_template_matches(std::span<const TemplateMatch> matches,
                                              std::span<const uint32_t> template_indexes);

std::vector<uint32_t> find_empty_templates(const StringList& templates);

}  // namespace wintrail::columnar
