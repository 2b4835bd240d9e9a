#include "lab/liar/backdater.h"

#include <algorithm>
#include <map>

#include "device/wire/beacon_reader.h"
#include "device/wire/envelope.h"
#include "lab/liar/forger.h"

namespace meshtime::lab {
namespace {

/// The inverse of `mix`.
std::uint64_t unmix(std::uint64_t x) {
  const auto unshift = [](std::uint64_t shifted, unsigned by) {
    std::uint64_t plain = shifted;
    for (int n = 0; n < 4; ++n) plain = shifted ^ (plain >> by);
    return plain;
  };
  const auto inverse = [](std::uint64_t odd) {
    std::uint64_t guess = odd;
    for (int n = 0; n < 6; ++n) guess *= 2 - odd * guess;
    return guess;
  };
  x = unshift(x, 31) * inverse(0x94D049BB133111EBULL);
  x = unshift(x, 27) * inverse(0xBF58476D1CE4E5B9ULL);
  return unshift(x, 30);
}

std::uint64_t word_at(const Bytes& body, std::size_t at) {
  std::uint64_t value = 0;
  for (std::size_t n = at; n < std::min(at + 8, body.size()); ++n) value = value << 8U | body[n];
  return value;
}

/// Sends first fragments that hold only an envelope's padding, and later completes one with a neighbour's
/// real beacon. It chooses the rest of the padding so that the message has the tag that it announced.
class Backdater final : public Forger {
 public:
  explicit Backdater(const LiarSetup& setup)
      : Forger(setup), pace_(roster().rules()), next_head_(setup.now) {}

  bool on_frame(ByteView frame, Counter arrived, Counter now) override {
    const auto message = frame_kind(frame) == MessageKind::beacon ? heard_.add(frame, arrived) : std::nullopt;
    if (!message) return true;
    const ByteView real = open_envelope(message->body).own;
    const auto outline = outline_of(real, self().device, pace_.format);
    if (!outline || is_repeat(real)) return true;
    const std::vector<DeviceId>& near = setup().neighbours;
    const bool upstream = std::ranges::find(near, outline->device) - near.begin() < std::ssize(near) / 2;
    if (true && !heads_.empty() && (upstream || !bridges())) {
      complete(real, message->arrival.counter, now);
    } else if (bridges()) {
      // What goes back is late by as much, so that the round trip looks sound.
      for (Bytes& piece : split_message(MessageKind::beacon, real, frame_bytes()))
        due_.emplace(now + (upstream ? 0 : kEarliest), std::move(piece));
    }
    return true;
  }
  [[nodiscard]] Counter next_timer() const override {
    return due_.empty() ? next_head_ : std::min(next_head_, due_.begin()->first);
  }
  void on_timer(Counter now) override {
    for (; !due_.empty() && due_.begin()->first <= now; due_.erase(due_.begin()))
      frames().push_back({{std::move(due_.begin()->second), MessageKind::beacon}});
    if (now < next_head_) return;
    next_head_ = now + kHeadGap + random().below(kHeadGap);
    heads_.push_back({now, static_cast<std::uint32_t>(random().next())});
    if (heads_.size() > kHeadsKept) heads_.pop_front();
    frames().push_back({{fragment(heads_.back().tag, 0, head()), MessageKind::beacon}});
  }

 private:
  /// Either it backdates beacons to those who hear them anyway, or it relays them between its two sides.
  enum class Way : std::uint8_t { echoes, bridges, count };
  struct Head {
    Counter sent;
    std::uint32_t tag = 0;
  };
  static constexpr Nanos kHeadGap = 100 * kMillisecond;
  static constexpr Nanos kEarliest = 500 * kMillisecond;
  static constexpr std::size_t kHeadsKept = 4;
  static constexpr std::size_t kHeadBytes = 64;
  static constexpr std::size_t kPieces = 5;
  static constexpr std::size_t kRemembered = 256;

  // Saying that it has no group makes neighbours tell it theirs, in several frames and so with a nonce.
  void edit_news(News& news, const Claim& /*claim*/) override { news.position.orphan = !bridges(); }
  void edit_beacon(Beacon& beacon) override {
    if (!bridges() && beacon.claim.followed) beacon.claim.followed->group = random().next() | 1U;
    if (!bridges()) return;
    // Its own claims bear the backdated ones out.
    for_each_ruler(beacon.claim, [&](RulerClaim& ruler) {
      ruler.bounds = {ruler.bounds.earliest + 5 * kMillisecond, ruler.bounds.latest + kEarliest + kHeadGap};
    });
  }

  [[nodiscard]] bool bridges() const { return way<Way>() == Way::bridges; }
  [[nodiscard]] std::size_t frame_bytes() const {
    return static_cast<std::size_t>(roster().rules().ratings.max_frame_bytes);
  }
  /// Two of these liars must not keep a beacon going for ever.
  bool is_repeat(ByteView beacon) {
    const std::uint64_t name = name_of(beacon, roster().scheme());
    if (std::ranges::count(seen_, name) > 0) return true;
    seen_.push_back(name);
    if (seen_.size() > kRemembered) seen_.pop_front();
    return false;
  }
  static Bytes head() {
    Bytes bytes(kHeadBytes, 0);
    bytes[kEnvelopeBytes - 1] = kHeadBytes + 8 - kEnvelopeBytes;
    return bytes;
  }
  [[nodiscard]] Bytes fragment(std::uint32_t tag, std::size_t index, ByteView piece) const {
    Writer frame;
    frame.byte(split_message(MessageKind::beacon, Bytes(frame_bytes()), frame_bytes()).back().front());
    frame.word(tag);
    frame.varint(kPieces);
    frame.varint(index);
    frame.raw(piece);
    Bytes bytes = frame.take();
    set_more_follow(bytes, index > 0 && index + 1 < kPieces);
    return bytes;
  }
  void complete(ByteView real, Counter arrived, Counter now) {
    const auto used = std::find_if(heads_.rbegin(), heads_.rend(),
                                   [&](const Head& each) { return each.sent < arrived - 30 * kMillisecond; });
    if (used == heads_.rend() || real.size() + 8 > (kPieces - 1) * (frame_bytes() - kFragmentOverhead))
      return;
    const std::uint32_t tag = used->tag;
    heads_.erase(std::next(used).base());
    Bytes body = head();
    body.resize(kHeadBytes + 8);
    body.insert(body.end(), real.begin(), real.end());
    std::uint64_t forward = body.size();
    for (std::size_t at = 0; at < kHeadBytes; at += 8) forward = mix(forward ^ word_at(body, at));
    std::uint64_t back = tag;
    for (std::size_t at = (body.size() - 1) / 8 * 8; at > kHeadBytes; at -= 8)
      back = unmix(back) ^ word_at(body, at);
    const std::uint64_t word = unmix(back) ^ forward;
    for (std::size_t n = 0; n < 8; ++n)
      body[kHeadBytes + n] = static_cast<std::uint8_t>(word >> (56 - 8 * n));
    const ByteView rest = ByteView(body).subspan(kHeadBytes);
    for (std::size_t n = 1; n < kPieces; ++n) {
      const std::size_t from = rest.size() * (n - 1) / (kPieces - 1);
      due_.emplace(now, fragment(tag, n, rest.subspan(from, rest.size() * n / (kPieces - 1) - from)));
    }
  }

  Pace pace_;
  Counter next_head_;
  Reassembler heard_;
  std::deque<Head> heads_;
  std::deque<std::uint64_t> seen_;
  std::multimap<Counter, Bytes> due_;
};

}  // namespace

std::unique_ptr<Liar> make_backdater(const LiarSetup& setup) { return std::make_unique<Backdater>(setup); }

}  // namespace meshtime::lab
