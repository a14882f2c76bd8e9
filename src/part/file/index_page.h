// The sparse index: the description of every granule and run, in pages that are decoded independently.
#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "part/codec/text_codec.h"
#include "part/file/footer.h"
#include "part/reader.h"

namespace wintrail {

struct GranuleLocation {
  uint64_t offset = 0;
  std::span<const uint32_t> section_sizes;
  // The granule stores block indexes relative to this, so a merge can copy it unchanged.
  uint32_t base_block_index = 0;
  uint32_t weight = 0;
  // Divides the difference between any two of the granule's timestamps.
  uint32_t time_unit_ns = 1;
  // Whether the granule is full, has one service and is encoded with high effort, so that a merge may copy it.
  bool is_copyable = false;
  bool has_field_table = false;
  IdBounds id_bounds;
  // The end of the field sections, after which a message table may follow.
  uint32_t message_table_section = 0;
  // The locations of all granules of the index page, including this one. Empty while the granule is being written.
  std::span<const GranuleLocation> page_locations;

  bool has_message_table() const { return message_table_section < section_sizes.size(); }
};

namespace columnar {

// The sections of a granule, in file order. granule/field_decoder.h describes those from kShapeSection on.
enum GranuleSection : uint8_t {
  kTimestampSection,
  kLevelSection,
  kBlockSection,
  kTemplateSection,
  kVariableSection,
  kShapeSection,
  kHexFieldSection,
  kRecordSection,
  kFieldKeySection,
};

// One bit for each member, in order.
uint32_t encode_traits(RowTraits traits);
RowTraits decode_traits(uint32_t bits);
// These use the higher bits of the same integer, which release 0.3.0 ignores, and clears when it copies a granule.
uint32_t encode_id_bounds(const IdBounds& bounds);
IdBounds decode_id_bounds(uint32_t bits);

Buffer<uint32_t> list_run_sizes(const Granule& granule);

// Immutable. Granules refer to the page's memory, and their texts are padded.
class IndexPage {
 public:
  // The rows of one service. In each granule after the first, they are the first run.
  struct ServiceRows {
    std::span<const ServiceRun> get_run(const Granule& granule) const {
      return granule.runs.subspan(&granule == granules.data() ? first_run_index : 0, 1);
    }

    std::span<const Granule> granules;
    uint32_t first_run_index = 0;
  };

  IndexPage(const PartInput& file, const Footer& footer, size_t page_index);

  std::span<const Granule> get_granules() const { return granules_; }
  ServiceRows find_service(std::string_view service) const;
  size_t estimate_memory_bytes() const;

 private:
  // A binary search of a page that is not in the CPU's cache takes some 25 dependent misses, and this table takes 4.
  struct ServiceSlot {
    uint32_t first_granule;
    uint32_t granule_count;  // 0 in an empty slot.
    uint16_t first_run_index;
    uint16_t hash_tag;
  };

  size_t count_service_slots() const;
  void build_service_table() const;
  void read_granule(ByteReader& input, Granule& granule, GranuleLocation& location);
  void read_run(ByteReader& input, Granule& granule, ServiceRun& run);

  // Hands out consecutive ranges of an array that never moves.
  template <class T>
  struct Arena {
    void read_capacity(ByteReader& input) {
      elements = std::vector<T>(input.read_bounded_varint(input.get_remaining_bytes().size()));
    }
    std::span<T> read_range(ByteReader& input) {
      const size_t count = input.read_bounded_varint(elements.size() - used_count);
      return std::span(elements).subspan(std::exchange(used_count, used_count + count), count);
    }
    size_t get_byte_count() const { return elements.size() * sizeof(T); }

    std::vector<T> elements;
    size_t used_count = 0;
  };

  uint32_t format_version_;
  ByteBuffer bytes_;
  std::vector<Granule> granules_;
  std::vector<GranuleLocation> locations_;
  Arena<uint32_t> section_sizes_;
  Arena<std::string_view> levels_;
  Arena<ServiceRun> runs_;
  Arena<LevelCount> level_counts_;
  mutable std::once_flag service_table_flag_;
  mutable Buffer<ServiceSlot> service_slots_;  // Linear probing.
};

class IndexWriter {
 public:
  IndexWriter(SectionWriter& output, Effort effort) : output_(output), effort_(effort) {}

  // Ignores granule.index and granule.location. Returns the granule's index.
  uint32_t add_granule(const Granule& granule, const GranuleLocation& location);
  uint32_t get_granule_count() const { return page_.first_granule + page_.granule_count; }
  // Ends the current page, if it has a granule, and returns the number of pages.
  uint32_t write_page();
  std::vector<IndexPageEntry> finish();

 private:
  SectionWriter& output_;
  Effort effort_;
  std::vector<IndexPageEntry> pages_;
  IndexPageEntry page_;
  ByteBuffer records_;
  // The totals of section sizes, levels, runs and level counts.
  std::array<size_t, 4> element_counts_{};
};

}  // namespace columnar
}  // namespace wintrail
