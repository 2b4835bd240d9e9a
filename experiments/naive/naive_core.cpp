#include "experiments/naive/naive_core.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <tuple>

#include "common/base/codec.h"
#include "common/base/random.h"
#include "experiments/naive/peer.h"

namespace meshtime::naive {
namespace {

constexpr Nanos kHeadStart = 120 * kSecond;
constexpr Nanos kFirstAnswer = 110 * kSecond;
constexpr Nanos kClaim = 200 * kMicrosecond;
constexpr Nanos kLongestSpan = Nanos{1} << 62U;
constexpr double kFastestSlew = 350e-6;  ///< Leaves room for two crystals' offsets inside 500 ppm.
constexpr double kLinkVariance = 2e3 * 2e3;
constexpr double kVariancePerStep = 1e3 * 1e3;

double trimmed_mean(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  const std::size_t trim = values.size() > 3 ? 1 : 0;
  double sum = 0;
  for (std::size_t i = trim; i < values.size() - trim; ++i) sum += values[i];
  return sum / static_cast<double>(values.size() - 2 * trim);
}

class NaiveCore final : public lab::Core {
 public:
  NaiveCore(Protocol protocol, const Identity& identity, Counter now, CalendarTime calendar)
      : protocol_(protocol),
        id_(identity.device),
        boot_(identity.boot),
        ratings_(identity.roster->rules().ratings),
        random_(identity.boot),
        own_{.sent = now, .time = {calendar.ns}, .root = id_},
        timer_(now + random_.below(kSecond)) {}

  void on_frame(ByteView frame, Counter arrived, Counter /*now*/, std::uint8_t /*channel*/) override {
    Reader reader(frame);
    Peer& peer = peers_[static_cast<DeviceId>(reader.varint())];
    peer.heard = arrived - ratings_.floor(frame.size());
    peer.latest = {{reader.natural(kLongestSpan)},
                   {reader.natural(kLongestSpan)},
                   std::bit_cast<double>(reader.word<std::uint64_t>()),
                   std::bit_cast<double>(reader.word<std::uint64_t>()),
                   static_cast<DeviceId>(reader.varint()),
                   static_cast<DeviceId>(reader.varint())};
    while (reader.rest().size() > sizeof(Signature)) {
      const std::uint64_t about = reader.varint();
      const Counter sent{reader.natural(kLongestSpan)};
      const Counter received{reader.natural(kLongestSpan)};
      if (about == id_) peer.add_echo(sent, received);
    }
  }

  void on_timer(Counter now) override {
    own_.time = time_at(now);
    own_.sent = now;
    slew_ = 0;
    const bool chatty = protocol_ == Protocol::face_value && now.ns > kHeadStart && !peers_.empty();
    const Nanos period = chatty ? kSecond / 10 / static_cast<Nanos>(peers_.size()) : kSecond / 2;
    const double error = now.ns < kHeadStart || chatty ? follow_master(now, chatty) : follow_neighbours(now);
    if (now.ns < kFirstAnswer) {
      own_.time = own_.time + static_cast<Nanos>(error);
    } else {
      slew_ = std::clamp(error / static_cast<double>(chatty ? kSecond / 10 : period), -kFastestSlew,
                         kFastestSlew);
    }
    speak(chatty);
    timer_ = now + period * 9 / 10 + random_.below(period / 5);
  }

  [[nodiscard]] Counter next_timer() const override { return timer_; }
  DeviceOutput& output() override { return output_; }

  [[nodiscard]] Answer answer(Counter at) const override {
    if (at.ns < kHeadStart) return {.counter = at, .boot = boot_};
    const MeshTime time = time_at(at);
    const Nanos half_width = protocol_ == Protocol::fusion
                                 ? static_cast<Nanos>(4 * std::sqrt(own_.variance + kLinkVariance))
                                 : kClaim + disagreement_;
    const Interval<MeshTime> interval{time - half_width, time + half_width};
    return {.status = Status::synchronized,
            .reason = Reason::none,
            .counter = at,
            .boot = boot_,
            .time = time,
            .interval = interval,
            .group = 1,
            .group_interval = interval};
  }

 private:
  [[nodiscard]] MeshTime time_at(Counter at) const {
    const Nanos elapsed = at - own_.sent;
    return own_.time + elapsed + static_cast<Nanos>((own_.rate + slew_) * static_cast<double>(elapsed));
  }

  /// These set the rate, and return how far the clock is behind where it should be.
  double follow_master(Counter now, bool face_value) {
    std::pair<DeviceId, std::uint32_t> nearest{id_, 0};
    for (const auto& [id, peer] : peers_) {
      if (peer.ready(now)) nearest = std::min(nearest, {peer.latest.root, peer.latest.hops + 1});
    }
    std::tie(own_.root, own_.hops) = nearest;
    for (const auto& [id, peer] : peers_) {
      if (!peer.ready(now) || peer.latest.root != own_.root || peer.latest.hops + 1 != own_.hops) continue;
      own_.rate = std::clamp(peer.rate(), -2e-9 * static_cast<double>(ratings_.offset_ppb),
                             2e-9 * static_cast<double>(ratings_.offset_ppb));
      return static_cast<double>(peer.time_at(now, face_value) - own_.time);
    }
    return 0;
  }

  double follow_neighbours(Counter now) {
    std::vector<double> errors{0};
    std::vector<double> rates{own_.rate};
    double weights = 1 / (own_.variance + kVariancePerStep);
    double weighted_error = 0;
    disagreement_ = 0;
    for (const auto& [id, peer] : peers_) {
      if (!peer.ready(now)) continue;
      const Nanos error = peer.time_at(now, false) - own_.time;
      disagreement_ = std::max(disagreement_, std::abs(error));
      errors.push_back(static_cast<double>(error));
      rates.push_back(peer.rate());
      weights += 1 / (peer.latest.variance + kLinkVariance);
      weighted_error += errors.back() / (peer.latest.variance + kLinkVariance);
    }
    own_.rate = trimmed_mean(rates);
    own_.variance = 1 / weights;
    return protocol_ == Protocol::fusion ? weighted_error / weights : trimmed_mean(errors);
  }

  /// An exchange with every neighbour, or with the next one in turn.
  void speak(bool to_one) {
    Writer frame;
    frame.varint(id_);
    for (const Nanos instant : {own_.sent.ns, own_.time.ns})
      frame.varint(static_cast<std::uint64_t>(instant));
    for (const double real : {own_.rate, own_.variance}) frame.word(std::bit_cast<std::uint64_t>(real));
    frame.varint(own_.root);
    frame.varint(own_.hops);
    std::size_t place = 0;
    ++turn_;
    for (const auto& [id, peer] : peers_) {
      if ((to_one && place++ != turn_ % peers_.size()) || own_.sent - peer.heard > kSecond) continue;
      frame.varint(id);
      for (const Counter instant : {peer.latest.sent, peer.heard})
        frame.varint(static_cast<std::uint64_t>(instant.ns));
    }
    frame.raw(Signature{});  // It takes the air time of a signature, as the product's frames do.
    output_.frames.push_back({frame.take()});
  }

  Protocol protocol_;
  DeviceId id_;
  BootId boot_;
  Ratings ratings_;
  Random random_;
  Statement own_;
  Counter timer_;
  double slew_ = 0;
  Nanos disagreement_ = 0;
  std::size_t turn_ = 0;
  std::map<DeviceId, Peer> peers_;
  DeviceOutput output_;
};

}  // namespace

lab::CoreFactory naive_cores(Protocol protocol) {
  return [protocol](const Identity& identity, Counter now, CalendarTime calendar) {
    return std::make_unique<NaiveCore>(protocol, identity, now, calendar);
  };
}

}  // namespace meshtime::naive
