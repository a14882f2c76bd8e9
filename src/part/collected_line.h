// Recognises an event in which a collector has wrapped a line of text. Ingest and queries must agree on that.
#pragma once

#include "part/row.h"

namespace wintrail {

// True for the fields with which Vector, Fluentd and Filebeat wrap a line of a container or a file.
[[gnu::always_inline]] inline bool marks_collected_line(const Field& field) {
  return field.path == "kubernetes" || field.path.starts_with("kubernetes\xff") || field.path == "source_type" ||
         field.path == "log\xffoffset" ||
         (field.path == "stream" && (field.value == "stdout" || field.value == "stderr"));
}

}  // namespace wintrail
