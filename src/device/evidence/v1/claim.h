// A device's signed bounds on rulers: the part of a beacon that can stand alone as evidence.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "device/wire/claim.h"

namespace meshtime::v1 {

void write(Writer& out, const Claim& claim);
Claim read_claim(Reader& in);

/// A claim with its beacon's signature, and a digest that stands in for the rest of that beacon.
struct Statement {
  Claim claim;
  std::array<std::uint8_t, 16> rest{};
  Signature signature{};
};

/// The bytes that a beacon's signature covers.
Bytes beacon_signed_bytes(ByteView encoded_claim, const std::array<std::uint8_t, 16>& rest);

void write(Writer& out, const Statement& statement);
Statement read_statement(Reader& in);
Bytes signed_bytes(const Statement& statement);

}  // namespace meshtime::v1
