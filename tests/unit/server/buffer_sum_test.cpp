#include <gtest/gtest.h>

#include "http/http_server.h"
#include "ingest/gateway.h"
#include "query/options.h"
#include "replica/options.h"
#include "support/known_bug.h"

namespace wintrail {
namespace {

// Without the budget of unread _bulk responses and each buffer's overdraft, which add to it too.
TEST(BufferSum, IsAtMostThreeAndAHalfGibibytesByDefault) {
  const auto limits = HttpServerOptions().limits;
  const uint64_t buffer_bytes = limits.max_buffered_body_bytes + limits.max_buffered_header_bytes +
                                IngestOptions().buffer_bytes + ReplicaOptions().insert_buffer_bytes +
                                QueryOptions().max_total_memory_bytes;
  EXPECT_KNOWN_BUG(EXPECT_LE(buffer_bytes, uint64_t{3584} << 20), "buffer_bytes");
}

}  // namespace
}  // namespace wintrail
