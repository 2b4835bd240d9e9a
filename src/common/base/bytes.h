// Byte strings and their hexadecimal form.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace meshtime {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using SharedBytes = std::shared_ptr<const Bytes>;

ByteView bytes_of(std::string_view text);
std::string to_hex(ByteView bytes);
/// Sixteen hexadecimal digits, as boots and groups are shown.
std::string to_hex(std::uint64_t value);
std::optional<Bytes> from_hex(std::string_view text);

}  // namespace meshtime
