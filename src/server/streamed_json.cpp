#include "server/streamed_json.h"

#include "common/json_text.h"
#include "server/responses.h"

namespace wintrail {
namespace {

// Formatting this much holds the event loop for at most about a millisecond.
constexpr size_t kChunkBytes = size_t{256} << 10;

bool is_control_character(char byte) { return static_cast<uint8_t>(byte) < ' '; }

class JsonProducer : public HttpBodyProducer {
 public:
  bool is_complete() const { return is_complete_; }

 protected:
  void finish_body(std::string& chunk, std::string_view suffix) {
    chunk.append("]").append(suffix).push_back('\n');
    is_complete_ = true;
  }

 private:
  bool is_complete_ = false;
};

class ListProducer final : public JsonProducer {
 public:
  explicit ListProducer(JsonList list) : list_(std::move(list)) { list_.prefix.push_back('['); }

  Task<Result<std::string>> produce_chunk() override {
    std::string chunk = std::exchange(list_.prefix, {});
    for (fragments_.fill_chunk(chunk); next_index_ < list_.element_count && chunk.size() < kChunkBytes; ++next_index_) {
      if (next_index_ > 0) chunk.push_back(',');
      list_.append_element(fragments_, next_index_);
      fragments_.fill_chunk(chunk);
    }
    if (next_index_ == list_.element_count && fragments_.empty() && !is_complete()) finish_body(chunk, list_.suffix);
    co_return chunk;
  }

 private:
  JsonList list_;
  JsonFragments fragments_;
  size_t next_index_ = 0;
};

class LinesProducer final : public JsonProducer {
 public:
  explicit LinesProducer(JsonLines lines) : lines_(std::move(lines)) {
    lines_.prefix.push_back('[');
    add_page(std::exchange(lines_.first_page, {}));
  }

  Task<Result<std::string>> produce_chunk() override {
    std::string chunk = std::exchange(lines_.prefix, {});
    while (!is_complete()) {
      fragments_.fill_chunk(chunk);
      if (!fragments_.empty()) break;
      if (!lines_.query || lines_.query->is_finished()) {
        finish_body(chunk, lines_.make_suffix(last_key_));
        break;
      }
      const Result<std::vector<ResultLine>> page = co_await lines_.query->read_page();
      if (!page) co_return page.get_error();
      add_page(*page);
    }
    co_return chunk;
  }

 private:
  void add_page(const std::vector<ResultLine>& page) {
    if (page.empty()) return;
    if (std::exchange(has_lines_, true)) fragments_.add_literal(",");
    lines_.add_page(fragments_, page);
    last_key_ = page.back().key;
  }

  JsonLines lines_;
  JsonFragments fragments_;
  LineKey last_key_;
  bool has_lines_ = false;
};

Task<HttpResponse> make_streamed_response(std::shared_ptr<JsonProducer> producer) {
  HttpResponse response = make_json_text_response(*co_await producer->produce_chunk());
  if (!producer->is_complete()) response.body_producer = std::move(producer);
  co_return response;
}

}  // namespace

void append_escaping_controls(std::string& output, std::string_view text) {
  // Without an early exit, this loop is vectorized.
  uint8_t min_byte = UINT8_MAX;
  for (const char byte : text) min_byte = std::min(min_byte, static_cast<uint8_t>(byte));
  while (min_byte < ' ' && !text.empty()) {
    const auto* const run_start = std::ranges::find_if(text, is_control_character);
    const auto* const run_end = std::find_if_not(run_start, text.end(), is_control_character);
    append_json_escaped(output.append(text.begin(), run_start), {run_start, run_end});
    text = {run_end, text.end()};
  }
  output.append(text);
}

void JsonFragments::flush_buffer() {
  if (!buffer_.empty()) fragments_.push_back({SharedBytes(std::exchange(buffer_, {}))});
}

void JsonFragments::add_fragment(SharedBytes fragment) {
  flush_buffer();
  fragments_.push_back({std::move(fragment)});
}

void JsonFragments::add_string(std::string_view text) {
  // A shorter text takes less memory with its escapes than as a fragment.
  constexpr size_t kMinFragmentBytes = 32;
  if (text.size() < kMinFragmentBytes || (fragments_.empty() && buffer_.size() + text.size() < kChunkBytes / 4))
    return append_json_string(buffer_, text);
  buffer_.push_back('"');
  flush_buffer();
  fragments_.push_back({.text = {nullptr, text}, .is_string_content = true});
  buffer_.push_back('"');
}

void JsonFragments::fill_chunk(std::string& output) {
  if (buffer_.size() > kChunkBytes) flush_buffer();
  while (!fragments_.empty() && output.size() < kChunkBytes) {
    auto& [fragment, is_string_content] = fragments_.front();
    const std::string_view text = fragment.get_view();
    const size_t length = std::min(text.size(), kChunkBytes / 4);
    (is_string_content ? append_json_escaped : append_escaping_controls)(output, text.substr(0, length));
    if (length == text.size()) {
      fragments_.pop_front();
    } else {
      fragment = fragment.make_slice(text.substr(length));
    }
  }
  if (!fragments_.empty()) return;
  output += buffer_;
  buffer_.clear();
}

Task<HttpResponse> make_list_response(JsonList list) {
  return make_streamed_response(std::make_shared<ListProducer>(std::move(list)));
}

Task<HttpResponse> make_lines_response(JsonLines lines) {
  return make_streamed_response(std::make_shared<LinesProducer>(std::move(lines)));
}

}  // namespace wintrail
