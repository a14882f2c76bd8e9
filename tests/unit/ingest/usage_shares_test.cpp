#include "ingest/piece_splitter.h"
#include "part/service_alias.h"
#include "unit/ingest/decoding.h"

namespace wintrail {
namespace {

constexpr size_t kLineCount = 101;

// Each line has its index as its message, and some have a label that needs an alias row.
std::string make_body() {
  std::string body;
  for (size_t index = 0; index < kLineCount; ++index) {
    body += fmt::format(R"({{"service":"s{}","message":"{}"{}}})", index * index % 23, index,
                        index % 10 == 0 ? fmt::format(R"(,"service_name":"alias{}")", index) : "") +
            "\n";
  }
  return body;
}

// If every piece counts the same bytes for a line, the pieces of any two splits that share no line sum exactly.
void expect_fixed_shares(const std::vector<DecodedPiece>& pieces, uint64_t remainder) {
  for (const DecodedPiece& piece : pieces) {
    uint64_t expected_count = 0;
    visit_batch_rows(piece.rows.encode_rows(), [&](const Row& row) {
      if (!is_alias_key(row.service) && std::stoul(std::string(row.message)) < remainder) ++expected_count;
    });
    EXPECT_EQ(piece.remainder_row_count, expected_count);
  }
}

TEST(UsageShares, DoNotDependOnTheRouting) {
  for (size_t padding = 0; padding < kLineCount; padding += 7) {
    const std::string body = make_body() + std::string(padding, '\n');
    const uint64_t remainder = body.size() % kLineCount;
    std::vector<DecodedPiece> pieces = decode_request({.body = body}, 6).pieces;
    expect_fixed_shares(pieces, remainder);
    for (const size_t shard_count : {10, 4, 14}) {
      pieces = split_pieces(pieces, make_router(shard_count), {});
      expect_fixed_shares(pieces, remainder);
    }
    expect_fixed_shares(select_rows(pieces, make_router(8), [](uint64_t hash) { return hash % 2 == 0; }), remainder);
  }
}

}  // namespace
}  // namespace wintrail
