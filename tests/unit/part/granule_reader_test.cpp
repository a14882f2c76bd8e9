#include <gtest/gtest.h>

#include "part/file/index_page.h"
#include "support/part_model.h"

namespace wintrail::part_model {
namespace {

// Only AddressSanitizer detects the read of the freed location.
TEST(GranuleReader, DoesNotReadTheLocationOfItsPreviousGranule) {
  OpenPart part(build_block({{1, "api", "info", "line"}}).bytes);
  const std::shared_ptr<const Granule> stored_granule = part.reader.find_granules({}).at(0).granule;
  auto location = std::make_unique<GranuleLocation>(*stored_granule->location);
  Granule temporary_granule = *stored_granule;
  temporary_granule.location = location.get();
  part.granule_reader.open_granule(part.reader, std::make_shared<const Granule>(temporary_granule));
  location.reset();
  part.granule_reader.open_granule(part.reader, stored_granule);
  EXPECT_EQ(part.granule_reader.read_message(0), "line");
}

}  // namespace
}  // namespace wintrail::part_model
