// Parts on disk outlive the program that wrote them. This one must stay readable; never regenerate it.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "support/part_model.h"
#include "support/string_file.h"

namespace wintrail::part_model {
namespace {

// The merge of the two blocks of make_stored_blocks, with insert times 5 and 6 and one batch each.
constexpr std::string_view kVersionOnePart =
    "AyEBGQcHd3ZWVFRDM1NlZgWlGukKlsQ0tp54S8PitbxeAC5RF9HL/I3IrdLN3O3mDfEt+0PFY8+D2aPjw+3j9wbBFsYmyzbQRtVW2mbfduSG6Zbu"
    "6/3xdXD4I+LUydMNTY3NWYLCAkODwzuM1K1j187dE6RAkyhVsnQJUyZFnDp5+gGGGGSYqgYbbsAhBx124MqHBwABBAwgUNgBBAkULGDQwDEIESRM"
    "oFDBwmUZNGzg0MHDL0CJMgoppZhyCipJrcJKK668AkssUtFSiy234JKLLlv14ssngAISaCDCGXQQQgkptBBDjXsIoogkmoiiiiyHUUYabcRRRx59"
    "LiSRRiKpJJNOQp1KK7HUkksvwRS7mWiqyaabcMpJdzz15NMvgAQiyDArxJBDEElEkUWYmSOPQBKJJJNQUs0uwSQTTTbhpBNvBkooooxCSimmnLNU"
    "VFmFlVZceQWeyTILLbXYcgsu+WwXXnrx5TeABUywIljBDHYwhCVMYYtVwxz2MIhFTGITo6wsdjGMZUxjG+NYZ/UxkIVMZCMjWclMK5SlTGUrY1nL"
    "XPZaxUxmM6NZzWx2M9xKZzvjWQ+BB/4MphMAAApvaZ1+Wuc+AAH+/////////3//////9////7//////+////9///////f///+//////l43cbqxW"
    "hQ8AIgISCACNAgC6x1Q9wwRZeQIUBA42AHRpbWVvdXQgb2YgcmVxdWVzdCD9IGluIHdvcmtlcl/+AYFvZmZzZXQg/iB0b29rIP4gbXMCAAAhBwMX"
    "Au4Cg6qqqqqqqqpSAQAAQAAAAAgAAAACAABAAAAAEAAAAAIAAIAAAAAQAAAAAAAAAHfJAZsC1RKHkF2euqgKEABQAOlzl5v3pMdRyQqmhjthMVtW"
    "YguehpnvW8JRjpEVnhhVP1DxlLOTMF+bT2WXQohoWQg+2JrQjZBTdC1MjX9yuF3gHM+ADnfgV10bM4OcbBlRAQDXCAkAQIIAAgYQKGDgAAIBZRQh"
    "ARsBAAAAAgYAcwYAcAcAB6AGJ3rgwIEDBw4cOHDgDY6BAwcOHDhw4MCBAwcOHDhw4MCBAwee1IED7wsBuHCACIiIREAERMCBQAREQIToSh4QAREQ"
    "I4iACIggRkAEREAUIQIiIAIHAiIgAiIRERABERABERABEZcDpASmBQALIQIeM0RUVVVFVlZWVWYAAGVm7g3t8bxWZe8xfxYS8QXN8bxWZe8xfxYS"
    "0RzPu9OegXznXI1AvsWX3sB9szFnIAeSgo9tfzFW4I37XrFKuLRhT0rRnU5RiOLxZj+nwh/2Mip4/3mC4MYyQvAjd2TtJPj0JWua4GPn2LCIwdVD"
    "jfyei0sHEsnetGcg3zlVI5C+9AZum405AzfiQFLwse0vxgrc94pVwpX9elKKjm10hkIUTze7ORWHvYwK3H+eIPitG8sIwX/ckbWTYMWaJvjWKTQs"
    "4uvGVg818nMurhxIJHvTjoF85VSNQL7El97AXbMxZyC6A4AHqAqPfXj6p2FJMQIEAgwLAGhvc3RzcGFu/2lkAAECAgEBAQMAAAEAACEHAxcE1wIJ"
    "AAAAAAAAAAAAIAAAAAAAEAAAAAAAEAAAAAAACAAAAAAACAAAAAAABAAAVaoB/wECAHN6neKlCS49AAJVVVVVVVVVVRVsm22bbZttm22bbZttm22b"
    "bZttm22bbZttm22bbZttm22bbZttm22bbZttm22bbZttm22bbZttm22bbZttm22bbZttm22bLQAAAAECAwYAEgBob3N0LTBob3N0LTFob3N0LTIH"
    "EgJWBUMAEQRwQRg5MpFIWFl4g1kAhAciNnl3BEaBYQVIdjmVBjeIJhhkB0lHQUcxRZOHlBUQMkOAKFJBMpFSVQJnkmADFjQEOS+PdIHBdMmhRAAH"
    "AgIEAAfIAzIRf+gDX8ABAL5+6AcAAAAAAAAAAAIFZXJyb3IEaW5mbwIDYXBpAJmHBgIAAQEjAmRiAYCbBgIABwGVAoH4Pi0hYYoKG8aITAAVAADg"
    "fhsgeR3n1tBBvojjQpCDjAcKOrdPXdnLjoyRibcFIIMRQWsS0T4fa8uBT+zuWiEqW7SdPaOHQduwIHUueQ+C2xfkbzRbKtoCFoKzvgAFAAAAAAAA"
    "AAEFAAAAAAAAAAAAAAABBgAAAAAAAAABBgAAAAAAAAAAAAAACdSFRgnppSABNgAAAAIMAQEVAAAAAwAAAJELTgABA2FwaQJkYgDQ/4VhAQYAAAAB"
    "AN8LAVUBCQAAAAMAAAC0DDQBDAXNBWVt3QwiQwAAAFdUUFQ=";

std::vector<Rows> make_stored_blocks() {
  std::vector<Rows> blocks(2);
  for (int64_t index = 0; index < 320; ++index) {
    const uint64_t bits = (index + 1) * uint64_t{0x9e3779b97f4a7c15};
    OwnedRow row{index * index * 1000, index % 9 == 0 ? "api" : "db", index % 40 == 0 ? "error" : "info"};
    row.message = index % 32 == 0 ? fmt::format("timeout of request {:016x} in worker_{:04}", bits, index)
                                  : fmt::format("offset {} took {:02} ms", 10 * index, bits >> (56 + (index % 8)));
    row.fields.push_back({"host", fmt::format("host-{}", index % 3)});
    if (index % 50 == 0) row.fields.push_back({"span\xffid", fmt::format("{}", bits), FieldType::kJson});
    blocks[index / 160].push_back(std::move(row));
  }
  return blocks;
}

TEST(StoredFormat, VersionOneIsReadable) {
  std::string decoded;
  ASSERT_TRUE(absl::Base64Unescape({kVersionOnePart.data(), kVersionOnePart.size()}, &decoded));
  const SharedBytes bytes(decoded);
  OpenPart part(bytes);
  EXPECT_TRUE(part.read_all_rows() == compute_expected_rows(make_stored_blocks()));
  EXPECT_EQ(part.reader.find_granules({.id_tokens = find_id_tokens("9e3779b97f4a7c15 worker_0032")}).size(), 1);
  EXPECT_EQ(part.reader.find_granules({.id_tokens = find_id_tokens("worker_0033")}).size(), 0);
  const std::vector<BlockKeys> blocks = read_batch_keys(StringReadableFile(bytes), 1, INT64_MAX);
  ASSERT_EQ(blocks.size(), 1);
  EXPECT_EQ(blocks[0].insert_time_ns, 6);
  EXPECT_EQ(blocks[0].keys, (std::vector<BatchKey>{{6, 0, 0}}));
}

}  // namespace
}  // namespace wintrail::part_model
