#include "common/base/random.h"
#include "device/wire/beacon_layout.h"

namespace meshtime {

std::uint64_t name_of(ByteView body, const Scheme& scheme) { return scheme.mac({}, body); }

std::uint8_t tag_of(DeviceId device, std::uint8_t low_sequence) {
  return static_cast<std::uint8_t>(mix(std::uint64_t{device} << 4U | low_sequence >> 4U));
}

namespace layout {
namespace {

constexpr std::size_t kWord = sizeof(std::uint64_t);
constexpr std::size_t kEchoWords = 3;
constexpr std::size_t kMostWords = 4 + 3 * (3 + kMaxMembers) + kEchoWords + 3;

template <class Number>
void append_word(Bytes& bytes, Number number) {
  bytes.resize(bytes.size() + kWord);
  auto word = static_cast<std::uint64_t>(number);
  for (auto place = bytes.rbegin(); place != bytes.rbegin() + kWord; ++place, word >>= 8U)
    *place = static_cast<std::uint8_t>(word);
}

void append_part(Bytes& bytes, const Reference::Part& part) {
  append_word(bytes, part.subject.high);
  append_word(bytes, part.subject.low);
  for (const std::int64_t middle : part.middles) append_word(bytes, middle);
}

}  // namespace

std::uint64_t check_of(const Reference::Part& part, std::uint64_t salt, std::int64_t at,
                       const Scheme& scheme) {
  Bytes bytes;
  append_word(bytes, salt);
  append_word(bytes, at);
  append_part(bytes, part);
  return salt << kCheckBits | low_bits(scheme.mac({}, bytes), kCheckBits);
}

std::int64_t expected_at(const Reference& earlier, std::uint64_t sequence, const BeaconFormat& format) {
  const auto rounds = static_cast<std::int64_t>(low_bits(sequence - earlier.sequence, kSequenceBits));
  return earlier.at + rounds * (format.period / kTimeUnit);
}

// The bytes say which parts there are, and the length at the end says where the bytes stop.
Macs::Macs(ByteView covered, const Reference& rebuilt) {
  message_.reserve(covered.size() + kMostWords * kWord);
  message_.assign(covered.begin(), covered.end());
  message_.insert(message_.end(), rebuilt.payload.begin(), rebuilt.payload.end());
  append_word(message_, rebuilt.boot);
  append_word(message_, rebuilt.sequence);
  append_word(message_, rebuilt.at);
  append_word(message_, rebuilt.depth);
  for (const Reference::Part& part : rebuilt.parts) {
    if (part.subject == kTrueTime) continue;
    append_part(message_, part);
  }
  append_word(message_, rebuilt.parts[kTruthPart].middles[0]);
  for (const Reference::Part& part : rebuilt.parts) {
    std::uint64_t gains = 0;
    for (const std::int16_t gain : part.gains) gains = gains << 16U | static_cast<std::uint16_t>(gain);
    if (part.subject != kTrueTime || &part == &rebuilt.parts[kTruthPart]) append_word(message_, gains);
  }
  append_word(message_, covered.size());
}

std::uint64_t Macs::of(const Echo& echo, std::int64_t received, const Scheme& scheme) {
  append_word(message_, echo.device);
  append_word(message_, echo.name);
  append_word(message_, received);
  const std::uint64_t mac = scheme.mac(echo.key, message_);
  message_.resize(message_.size() - kEchoWords * kWord);
  return low_bits(mac, static_cast<unsigned>(8 * mac_bytes(echo.is_short)));
}

}  // namespace layout
}  // namespace meshtime
