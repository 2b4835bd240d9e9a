#include "device/net/walk.h"

namespace meshtime::net {
namespace {

constexpr std::uint64_t kLengths = Surroundings::kLongestHop;
static_assert(kLengths == 4 && 2 * kMaxHopsAway <= 64);

std::uint64_t word_of(DeviceId other, const Walk& walk, const Path& behind, Context& context) {
  Writer out;
  out.raw(bytes_of("meshtime walk"));
  out.word(walk.question);
  out.word(walk.lengths);
  write_devices(out, behind);
  // The first is the one that both know, unless their rosters differ.
  const std::vector<PublicKey> keys = context.live_keys(other);
  return keys.empty() ? context.random.next() : context.mac(keys[0], out.view());
}

}  // namespace

std::optional<Walk> Walk::read(ByteView bytes) {
  Reader in(bytes);
  const Walk walk{in.word<std::uint64_t>(), in.word<std::uint64_t>(), in.word<std::uint64_t>()};
  return in.ok() ? std::optional(walk) : std::nullopt;
}

Bytes Walk::bytes() const {
  Writer out;
  for (const std::uint64_t word : {question, lengths, proof}) out.word(word);
  return out.take();
}

bool Walk::vouch(const Path& behind, Surroundings& surroundings, Context& context) {
  const auto shunned = static_cast<DeviceId>(question);
  const std::size_t length = surroundings.gain(behind.back(), {});
  if (!surroundings.is_plain(2) || length == 0 || shunned == context.self() ||
      context.peer(shunned) != nullptr)
    return false;
  lengths = lengths * kLengths + length - 1;
  proof ^= word_of(behind.front(), *this, behind, context);
  return true;
}

std::size_t Walk::proven_length(const Path& way, Context& context) const {
  Walk left = *this;
  std::size_t length = 0;
  Path behind = way;
  behind.insert(behind.begin(), context.self());
  for (; behind.size() > 1; left.lengths /= kLengths) {
    const DeviceId relay = behind.back();
    behind.pop_back();
    left.proof ^= word_of(relay, left, behind, context);
    length += left.lengths % kLengths + 1;
  }
  return left.proof == 0 ? length : 0;
}

}  // namespace meshtime::net
