// Each block's insert time and batch keys, in pages of whole blocks.
#pragma once

#include <functional>
#include <vector>

#include "part/file/footer.h"
#include "part/part.h"

namespace wintrail::columnar {

class BatchKeyWriter {
 public:
  explicit BatchKeyWriter(SectionWriter& output) : output_(output) {}

  // Blocks come in order. No other section may be written between the first call and finish.
  void add_block(const BlockKeys& block);
  std::vector<KeyPageEntry> finish();

 private:
  void end_page();

  SectionWriter& output_;
  std::vector<KeyPageEntry> pages_;
  KeyPageEntry page_;
};

// Visits the blocks that read_batch_keys would return, holding one page in memory at a time.
void visit_batch_keys(const PartInput& file, const Footer& footer, uint64_t min_block_index, int64_t min_insert_time_ns,
                      const std::function<void(BlockKeys)>& visit, KeyReadLimits limits = {});

}  // namespace wintrail::columnar
