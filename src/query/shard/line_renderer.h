#pragma once

#include <string>

#include "query/messages.h"
#include "query/pipeline/log_line.h"

namespace wintrail {

class LineRenderer {
 public:
  // With `defers_escapes`, control characters stay unescaped in the parts of a long text that have many.
  LineRenderer(LineFormat format, bool defers_escapes) : format_(format), defers_escapes_(defers_escapes) {}

  // Appends the JSON of ResultLine::text.
  void append_text(std::string& output, const LogLine& line, const LineKey& key) const;
  // Appends the JSON of ResultLine::stream, which is nothing in the native formats.
  void append_stream(std::string& output, const LogLine& line) const;

 private:
  void append_string(std::string& output, std::string_view text) const;
  void append_member(std::string& output, std::string_view key, std::string_view value) const;
  void append_native_line(std::string& output, const LogLine& line, const LineKey& key) const;
  void append_loki_labels(std::string& output, const LogLine& line, std::optional<Label::Origin> origin) const;
  void append_loki_entry(std::string& output, const LogLine& line) const;

  LineFormat format_;
  bool defers_escapes_;
};

}  // namespace wintrail
