#include "lab/liar/gatecrasher.h"

#include "device/join/door.h"
#include "device/mac/frames.h"
#include "device/mac/hopping.h"
#include "device/net/context.h"
#include "device/roster/builder.h"

namespace meshtime::lab {
namespace {

/// Passes on no newcomer's request.
class Unwelcoming : public Liar {
 public:
  bool on_parcel(Parcel& parcel) override {
    return parcel.kind != MessageKind::uplink ||
           net::Notice{Reader(parcel.body).byte()} != net::Notice::knocks;
  }
};

/// Knocks as often as ten newcomers, with a new key each time, or one of the roster's.
class Knocker final : public Unwelcoming {
 public:
  explicit Knocker(const LiarSetup& setup)
      : roster_(setup.identity.roster), pace_(roster_->rules()), random_(setup.seed), due_(setup.now) {}

  [[nodiscard]] Counter next_timer() const override { return due_; }
  void on_timer(Counter now) override {
    due_ = now + 1 + random_.below(pace_.period / 5);
    const std::int64_t channels = roster_->rules().ratings.channels;
    const Hopping hopping(pace_, channels);
    for (std::int64_t n = 0; n < hopping.beacon_channels(); ++n) {
      join::Knock knock{join::tag_of(roster_->authority()),
                        roster_->keys(static_cast<DeviceId>(random_.below(roster_->size()))).front().key,
                        static_cast<std::uint8_t>(random_.below(channels))};
      if (random_.below(4) != 0)
        std::ranges::generate(knock.key, [&] { return static_cast<std::uint8_t>(random_.next()); });
      frames().push_back(
          {{.bytes = encode(knock), .kind = MessageKind::uplink, .channel = hopping.nth_beacon_channel(n)}});
    }
  }

 private:
  RosterPtr roster_;
  Pace pace_;
  Random random_;
  Counter due_;
};

/// Welcomes each newcomer at once, with a sound roster of its own making.
class FalseSponsor final : public Unwelcoming {
 public:
  explicit FalseSponsor(const LiarSetup& setup) : identity_(setup.identity), clock_(setup.now) {}

  bool on_frame(ByteView frame, Counter /*arrived*/, Counter now, std::uint8_t /*channel*/) override {
    const auto body = knock_body(frame);
    if (!body) return true;
    clock_.read(now);
    join::Frame decoded = join::decode(*body);
    auto* knock = std::get_if<join::Knock>(&decoded);
    if (knock == nullptr) {
      door_.on_frame(*body);
      return false;
    }
    const RosterPtr last = identity_.roster;
    const std::array<RosterEntry, 2> entries{{{identity_.key.public_key}, {knock->key}}};
    identity_.roster =
        open_roster(build_roster(identity_.key, last->rules(), entries, last->scheme()), last->scheme());
    knock->mine = join::tag_of(identity_.key.public_key);
    const Bytes readdressed = encode(*knock);
    door_.on_frame(ByteView(readdressed).subspan(1));
    return false;
  }
  [[nodiscard]] Counter next_timer() const override { return clock_.counter_at(door_.next_timer()); }
  void on_timer(Counter now) override {
    clock_.read(now);
    std::vector<OutgoingFrame> made;
    door_.on_timer(made);
    for (OutgoingFrame& frame : made) frames().push_back({std::move(frame)});
  }

 private:
  Identity identity_;
  UptimeClock clock_;
  join::Door door_{identity_,
                   clock_,
                   {[this](Nanos /*length*/, std::uint8_t /*channel*/) { return clock_.now(); },
                    [](std::span<const PublicKey> /*keys*/) { return true; }}};
};

}  // namespace

std::unique_ptr<Liar> make_gatecrasher(const LiarSetup& setup) {
  if (setup.lie.variant == 13) return std::make_unique<Knocker>(setup);
  if (setup.lie.variant == 14) return std::make_unique<FalseSponsor>(setup);
  return nullptr;
}

}  // namespace meshtime::lab
