#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace wintrail {

// The argument of ip(): an IPv4 or IPv6 address, a range such as 10.0.0.1-10.0.0.9, or a CIDR prefix.
class AddressRange {
 public:
  // Throws Failure(kBadRequest).
  explicit AddressRange(std::string_view pattern);

  // True if an address of the range occurs anywhere in `text`.
  bool occurs_in(std::string_view text) const;
  // Returns a non-empty text that every spelling of those addresses contains.
  std::string find_required_text() const;

 private:
  // The length in bytes, and then the address in network order, so that the two families never overlap.
  using Address = std::array<uint8_t, 17>;

  static std::optional<Address> parse_address(std::string_view text);
  bool parse_pattern(std::string_view pattern);

  Address first_{};
  Address last_{};
};

}  // namespace wintrail
