// For tests: a liar that makes up a crowd, and may pose as its gateway.
#pragma once

#include "device/wire/beacon_writer.h"
#include "lab/liar/liars.h"
#include "lab/liar/raw_frames.h"

namespace meshtime::lab {

/// Tells the lab's own lie, and gives one turn in four to a beacon in another device's name. It needs no key
/// for that, and takes no more air than a sound device.
class CrowdFaker final : public Liar {
 public:
  /// If it `poses`, it also answers every piece for a gateway, and keeps it.
  CrowdFaker(const LiarSetup& setup, bool poses)
      : roster_(setup.identity.roster),
        pace_(roster_->rules()),
        inner_(make_liar(setup)),
        neighbours_(setup.neighbours),
        random_(setup.seed),
        self_(setup.identity.device),
        poses_(poses) {}

  bool on_frame(ByteView frame, Counter /*arrived*/, Counter /*now*/, std::uint8_t channel) override {
    const Frame decoded = decode_frame(frame);
    const auto* piece = std::get_if<PieceFrame>(&decoded);
    if (!poses_ || piece == nullptr || !piece->to || !is_far_gateway(*piece->to)) return true;
    const AnswerFrame answer{.from = *piece->to,
                             .to = piece->from,
                             .priority = piece->priority,
                             .serial = piece->serial,
                             .held = piece->index + (piece->only_asks() ? 0 : 1),
                             .mine = piece->mine};
    frames().push_back({{.bytes = encode(answer), .channel = channel, .departure = Departure::answer}});
    return false;
  }
  bool on_parcel(Parcel& parcel) override { return inner_->on_parcel(parcel); }
  void on_beacon(Beacon& beacon, const Datum* followed, Counter now) override {
    inner_->on_beacon(beacon, followed, now);
  }
  void on_outgoing(OutgoingFrame frame, Counter now) override {
    Frame decoded = decode_frame(frame.bytes);
    if (auto* turn = std::get_if<TurnFrame>(&decoded); turn != nullptr && ++turns_ % 4 == 0) {
      Beacon beacon{.timing = {.slot = random_.below(pace_.slots)}};
      beacon.claim.device = next_name();
      const Bytes body = BeaconWriter(pace_.format).seal(beacon, roster_->scheme());
      turn->beacon = body;
      turn->sleeps = false;
      frame.bytes = encode(*turn);
    }
    Liar::on_outgoing(std::move(frame), now);
  }

 private:
  static constexpr DeviceId kNames = 48;

  [[nodiscard]] bool is_far(DeviceId device) const {
    return device != self_ && std::ranges::count(neighbours_, device) == 0;
  }
  [[nodiscard]] bool is_far_gateway(DeviceId device) const {
    return is_far(device) && roster_->entry(device).value_or(RosterEntry{}).gateway;
  }
  /// Each eighth is a gateway's, if it poses as one. Otherwise none is.
  DeviceId next_name() {
    const bool of_gateway = poses_ && turns_ % 32 == 0;
    for (DeviceId device = 0; of_gateway && device < roster_->size(); ++device) {
      if (is_far_gateway(device)) return device;
    }
    do {
      name_ = (name_ + 1) % std::min(kNames + 8, static_cast<DeviceId>(roster_->size()));
    } while (!is_far(name_) || is_far_gateway(name_));
    return name_;
  }

  RosterPtr roster_;
  Pace pace_;
  std::unique_ptr<Liar> inner_;
  std::vector<DeviceId> neighbours_;
  Random random_;
  DeviceId self_;
  bool poses_;
  DeviceId name_ = 0;
  std::uint64_t turns_ = 0;
};

}  // namespace meshtime::lab
