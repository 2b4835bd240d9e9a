#include "device/net/questions/question.h"

namespace meshtime::net {
namespace {

constexpr Nanos kCostOfAsking = kSecond / 4;
/// Answers may take one part in so many of the air around a gateway.
constexpr Nanos kPartsOfTheAir = 16;
constexpr std::size_t kStopBytes = 4;
constexpr std::size_t kShortenedBy = 2;

void write_signed_part(Writer& out, const Question& question) {
  out.varint(question.gateway);
  out.varint(question.number);
  out.word(question.nonce);
  out.varint(question.stops);
  out.varint(2 * question.asked + (question.in_detail ? 1 : 0));
  write_devices(out, question.vehicles);
  out.raw(question.asker);
}

}  // namespace

Nanos Question::cost(const Ratings& ratings) const {
  return kCostOfAsking + kPartsOfTheAir * ratings.air_time(asked * usual_answer_bytes(in_detail) /
                                                               (in_detail ? 1 : kShortenedBy) +
                                                           stops * kStopBytes);
}

Bytes signed_bytes(const Question& question) {
  Writer out;
  out.raw(bytes_of("meshtime question"));
  write_signed_part(out, question);
  return out.take();
}

void write_question(Writer& out, const Question& question) {
  out.byte(kQuestionMark);
  write_signed_part(out, question);
  out.raw(question.signature);
}

Question read_question(Reader& in) {
  Question question{.gateway = read_device(in), .number = in.varint(), .nonce = in.word<std::uint64_t>()};
  question.stops = in.varint(Errand::kMaxStops);
  const std::size_t wanted = in.varint(2 * Errand::kMaxAsked + 1);
  question.asked = wanted / 2;
  question.in_detail = wanted % 2 != 0;
  question.vehicles = read_devices(in, question.asked);
  question.asker = in.array<sizeof(PublicKey)>();
  question.signature = in.array<sizeof(Signature)>();
  return question;
}

void write_tree(Writer& out, std::span<const Stop> tree) {
  for (const Stop& stop : tree) {
    out.varint(2 * std::uint64_t{stop.below} + (stop.asked ? 1 : 0));
    out.varint(stop.device);
  }
}

std::vector<Stop> read_tree(Reader& in) {
  std::vector<Stop> tree;
  for (std::size_t left = Errand::kMaxStops; left > 0 && in.ok(); left = tree[0].below + 1 - tree.size()) {
    const auto code = static_cast<std::uint32_t>(in.varint(2 * left - 1));
    tree.push_back({read_device(in), code % 2 != 0, code / 2});
  }
  return tree;
}

Bytes encode_answers(const Question& question, ByteView answers) {
  Writer out;
  out.byte(kAnswersMark);
  out.varint(question.gateway);
  out.word(static_cast<std::uint16_t>(question.number));
  ByteView last;
  for (Reader in(answers); !in.rest().empty();) {
    const ByteView answer = in.sized();
    out.varint(answer.size());
    const std::size_t both = std::min(answer.size(), last.size());
    for (std::size_t first = 0; first < both; first += 8) {
      unsigned mask = 0;
      Bytes changed;
      for (std::size_t i = first; i < std::min(first + 8, both); ++i) {
        if (answer[i] == last[i]) continue;
        mask |= 1U << i % 8;
        changed.push_back(answer[i]);
      }
      out.byte(static_cast<std::uint8_t>(mask));
      out.raw(changed);
    }
    out.raw(answer.subspan(both));
    last = answer;
  }
  return out.take();
}

Bytes read_answers(Reader& in) {
  Writer out;
  for (Bytes answer; !in.rest().empty();) {
    const std::size_t before = answer.size();
    answer.resize(in.varint(2 * usual_answer_bytes(true)));
    unsigned mask = 0;
    for (std::size_t i = 0; i < answer.size(); ++i) {
      if (i < before && i % 8 == 0) mask = in.byte();
      if (i >= before || (mask >> i % 8 & 1U) != 0) answer[i] = in.byte();
    }
    if (in.ok()) out.sized(answer);
  }
  return out.take();
}

}  // namespace meshtime::net
