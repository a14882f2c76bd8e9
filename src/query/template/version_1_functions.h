// Templates under logql::RuleSet::kVersion1, which has fewer functions, and takes every number for a text.
#pragma once

#include "query/template/template_functions.h"

namespace wintrail {

// False if `source` has a variable, a keyword or a function that release 0.1.0 lacks. Throws as split_template does.
bool is_version_1_template(std::string_view source);

// As get_template_function.
const TemplateFunction& get_version_1_function(std::string_view name);

}  // namespace wintrail
