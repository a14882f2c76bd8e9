#pragma once

#include <cstdint>
#include <string_view>

#include "part/file/index_page.h"
#include "part/granule/field_encoder.h"
#include "part/granule/limits.h"
#include "part/granule/message_column.h"

namespace wintrail::columnar {

// Collects the rows of one granule, in order. A row is added by add_row_key, and then to the messages and the fields.
// All texts must be padded.
class GranuleEncoder {
 public:
  size_t get_row_count() const { return timestamps_.size(); }
  size_t get_run_count() const { return run_starts_.size(); }
  size_t get_weight() const {
    return (24 * get_row_count()) + services_.bytes.size() + levels_.get_strings().bytes.size() +
           messages_.get_weight() + fields_.get_weight();
  }
  bool is_full() const {
    return get_row_count() == kMaxGranuleRows || levels_.size() == kMaxGranuleLevels ||
           get_weight() >= kFullGranuleWeight;
  }

  // Ends every reference to the rows that were added. It may lower the weight.
  void resolve_queues() {
    messages_.resolve_queue();
    fields_.resolve_queue();
  }

  // At least one row must follow.
  void begin_run(std::string_view service) {
    services_.push_back(service);
    run_starts_.push_back(get_row_count());
  }
  [[gnu::always_inline]] uint32_t intern_level(std::string_view level) { return level_cache_.intern(level, levels_); }
  void add_row_key(int64_t timestamp_ns, uint32_t block_index, uint32_t level_index) {
    timestamps_.push_back(timestamp_ns);
    block_indexes_.push_back(block_index);
    level_indexes_.push_back(level_index);
  }
  std::span<const int64_t> get_timestamps() const { return timestamps_; }
  std::span<const uint32_t> get_level_indexes() const { return level_indexes_; }
  MessageEncoder& get_messages() { return messages_; }
  FieldEncoder& get_fields() { return fields_; }

  // Writes the sections, and returns a description that is valid until clear. See BlockRows for the last argument.
  const Granule& write_granule(SectionWriter& output, Effort effort, bool may_use_row_codec);
  IdBounds collect_ids(Buffer<uint32_t>& hashes) const;
  void clear();
  // False only if no message or value that was written has a Unicode escape. Copied rows do not count.
  bool may_have_written_escape() const { return may_have_written_escape_; }

  // Key ids and handles stay valid for as long as this is unchanged.
  uint64_t get_epoch() const { return epoch_; }
  // Starts an epoch if the key table is large or handles run out. The granule must be empty.
  void limit_epoch();

 private:
  void describe_runs();
  void write_timestamps(ByteBuffer& output, Effort effort);
  void write_block_indexes(ByteBuffer& output, Effort effort);

  StringList services_;
  Buffer<uint32_t> run_starts_;
  StringDictionary levels_;
  ShortTextCache level_cache_;
  Buffer<int64_t> timestamps_;
  Buffer<uint32_t> block_indexes_;
  Buffer<uint32_t> level_indexes_;
  MessageEncoder messages_;
  FieldEncoder fields_;
  uint64_t epoch_ = 1;
  bool may_have_written_escape_ = false;

  Granule granule_;
  GranuleLocation location_;
  Buffer<uint32_t> run_sizes_;
  Buffer<uint32_t> section_sizes_;
  Buffer<std::string_view> level_names_;
  Buffer<ServiceRun> runs_;
  Buffer<LevelCount> level_counts_;
};

}  // namespace wintrail::columnar
