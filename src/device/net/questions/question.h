// A gateway's question, and the answers to it, as they go from one device to the next.
#pragma once

#include "device/health/checkup.h"
#include "device/net/context.h"

namespace meshtime::net {

/// These begin messages of the kind `record`, as no packet does. Other kinds share their ration with votes.
inline constexpr std::uint8_t kAnswersMark = 5;
inline constexpr std::uint8_t kQuestionMark = 6;
inline constexpr std::uint64_t kQuestionsInARoundUnit = 16;

struct Question {
  DeviceId gateway = 0;
  /// It grows, and is at least `kQuestionsInARoundUnit` times the gateway's round. So an old one shows.
  std::uint64_t number = 0;
  std::uint64_t nonce = 0;
  bool in_detail = false;
  // Of the whole tree. No signature covers a branch, so these limit what a relay can make of one.
  std::size_t stops = 0;
  std::size_t asked = 0;
  std::vector<DeviceId> vehicles;  ///< See `Errand`. They count as asked.
  PublicKey asker{};
  Signature signature{};

  /// How long a ration takes to pay for it.
  [[nodiscard]] Nanos cost(const Ratings& ratings) const;
};

Bytes signed_bytes(const Question& question);
/// A branch follows these bytes. `read_question` is not given the first.
void write_question(Writer& out, const Question& question);
Question read_question(Reader& in);

void write_tree(Writer& out, std::span<const Stop> tree);
/// Fails unless it is one whole tree.
std::vector<Stop> read_tree(Reader& in);

/// `answers` are each `sized`. The message leaves out of each the bytes that it shares with the one before.
Bytes encode_answers(const Question& question, ByteView answers);
/// Undoes that, from after the question's number to the end of untrusted bytes.
Bytes read_answers(Reader& in);

}  // namespace meshtime::net
