#include "query/gateway/logcli_page.h"

#include "common/checksum.h"

namespace wintrail {
namespace {

// An entry is ["TIMESTAMP","TEXT"], or has labels as a third element. Outside a string, no quote is escaped.
uint64_t hash_entry_text(std::string_view entry) {
  size_t end = entry.find(',') + 2;
  while (end < entry.size() && entry[end] != '"') end += entry[end] == '\\' ? 2 : 1;
  return compute_checksum(entry.substr(0, end));
}

}  // namespace

LogcliPage::LogcliPage(const LogScan& scan)
    : limit_(scan.limit), first_timestamp_ns_(scan.is_forward ? scan.time_range.min_ns : scan.time_range.max_ns) {}

Status LogcliPage::select_lines(std::vector<ResultLine>& lines) {
  std::vector<ResultLine> selected;
  for (ResultLine& line : lines) {
    const bool is_tied = line_count_ > 0 && line.key.timestamp_ns == last_timestamp_ns_;
    is_finished_ |= line_count_ >= limit_ && (!is_tied || tied_count_ + 1 >= limit_);
    if (is_finished_) break;
    const uint64_t text_hash = hash_entry_text(line.text.get_view());
    if (line_count_ >= limit_ && !text_hashes_.contains(text_hash)) continue;
    if (!is_tied) {
      last_timestamp_ns_ = line.key.timestamp_ns;
      tied_count_ = 0;
      text_hashes_.clear();
    }
    text_hashes_.insert(text_hash);
    ++line_count_;
    if (++tied_count_ == limit_ && last_timestamp_ns_ == first_timestamp_ns_ && text_hashes_.size() < limit_) {
      return make_error(ErrorCode::kLimitExceeded,
                        "at least {} lines have the timestamp {}, and some of them the same text, so logcli would "
                        "omit lines; raise --batch and --limit, or export with `wintrail query --all`",
                        limit_, last_timestamp_ns_);
    }
    selected.push_back(std::move(line));
  }
  lines = std::move(selected);
  return Ok{};
}

}  // namespace wintrail
