// JSON responses that are formatted as the client reads them, so that a slow client holds one chunk and not a copy of
// the whole result. A response that fits one chunk is sent with its length. For the event loop thread.
#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>

#include "http/http.h"
#include "query/gateway/log_query.h"

namespace wintrail {

// The strings of a result line may hold unescaped control characters, because escaping can make them six times as long.
void append_escaping_controls(std::string& output, std::string_view text);

// A queue of such text.
class JsonFragments {
 public:
  void add_fragment(SharedBytes fragment);
  // `text` must be a literal.
  void add_literal(std::string_view text) { add_fragment({nullptr, text}); }
  // Adds `text` as a JSON string. A long one is escaped only as it is sent, so it must outlive the queue.
  void add_string(std::string_view text);
  // The end of the queue, to which JSON text may be appended.
  std::string& get_buffer() { return buffer_; }
  bool empty() const { return fragments_.empty() && buffer_.empty(); }
  // Moves text to `output` until that has the size of a chunk.
  void fill_chunk(std::string& output);

 private:
  struct Fragment {
    SharedBytes text;
    bool is_string_content = false;  // So its quotes and backslashes need escapes too.
  };

  void flush_buffer();

  std::deque<Fragment> fragments_;
  std::string buffer_;
};

// The text around a JSON array and a way to format its elements.
struct JsonList {
  std::string prefix;
  size_t element_count = 0;
  // Should own the result and its memory reservation.
  absl::AnyInvocable<void(JsonFragments& output, size_t index)> append_element;
  std::string suffix;
};

Task<HttpResponse> make_list_response(JsonList list);

// The same for an array of log lines.
struct JsonLines {
  std::string prefix;
  std::vector<ResultLine> first_page;
  // Supplies the later pages. May be null.
  std::unique_ptr<LogQuery> query;
  // Adds the elements of a page that is not empty, with commas between them.
  void (*add_page)(JsonFragments& output, const std::vector<ResultLine>& lines) = nullptr;
  // Called after the last page, with the key of the last line if there is one.
  absl::AnyInvocable<std::string(const LineKey& last_key)> make_suffix;
};

Task<HttpResponse> make_lines_response(JsonLines lines);

}  // namespace wintrail
