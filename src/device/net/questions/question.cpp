#include "device/net/questions/question.h"

namespace meshtime::net {
namespace {

constexpr Nanos kCostOfAsking = kSecond / 4;
/// Answers may take one part in so many of the air around a gateway.
constexpr Nanos kPartsOfTheAir = 16;
constexpr std::size_t kStopBytes = 4;

void write_signed_part(Writer& out, const Question& question) {
  out.varint(question.gateway);
  out.varint(question.number);
  out.word(question.nonce);
  out.varint(question.stops);
  out.varint(2 * question.asked + (question.in_detail ? 1 : 0));
  write_devices(out, question.vehicles);
}

}  // namespace

Nanos Question::cost(const Ratings& ratings) const {
  return kCostOfAsking +
         kPartsOfTheAir * ratings.air_time(asked * usual_answer_bytes(in_detail) + stops * kStopBytes);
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

Writer begin_answers(const Question& question) {
  Writer out;
  out.byte(kAnswersMark);
  out.varint(question.gateway);
  out.word(static_cast<std::uint16_t>(question.number));
  return out;
}

}  // namespace meshtime::net
