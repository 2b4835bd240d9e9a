// The common ground of liars that change what the honest code says, and authenticate it again.
#pragma once

#include <deque>

#include "common/base/random.h"
#include "device/mac/pace.h"
#include "device/wire/beacon.h"
#include "device/wire/news.h"
#include "device/wire/votes.h"
#include "lab/world/liar.h"

namespace meshtime::lab {

inline constexpr std::size_t kMostTellings = 3;

constexpr std::uint8_t next_serial(std::uint64_t serial) {
  return static_cast<std::uint8_t>(serial % 15 + 1);
}

/// Calls `change` on each of the claim's bounds.
template <class Change>
void for_each_ruler(Claim& claim, Change change) {
  for (auto* datum : {&claim.followed, &claim.former}) {
    if (!*datum) continue;
    for (auto& ruler : (*datum)->rulers) {
      if (ruler) change(*ruler);
    }
  }
  if (claim.truth) change(*claim.truth);
}

/// Adds `by` to every reading of the sender's counter, and to every time that it claims.
void shift(Beacon& beacon, Nanos by);
/// Shrinks every claim to a point: its middle, or its upper end.
void sharpen(Beacon& beacon, bool upper_end);
/// Keeps the echoes, and so the readers, of one half of the neighbours, and the other half's next time.
/// Returns which half: +1 or -1.
int address_half(Beacon& beacon, std::span<const DeviceId> neighbours);

/// Takes each message apart, hands its parts to the `edit` functions, and puts it together again. Each
/// default is honest.
class Forger : public Liar {
 public:
  explicit Forger(const LiarSetup& setup) : setup_(setup), random_(setup.seed) {}

  void on_beacon(Beacon& beacon, const Datum* followed, Counter now) final;
  bool on_parcel(Parcel& parcel) override;

 protected:
  /// These come in this order for each beacon. `edit_beacon` gets it with its payload.
  virtual void edit_news(News& /*news*/, const Claim& /*claim*/) {}
  virtual void edit_own_line(Line& /*line*/) {}
  virtual void edit_relayed_line(Line& /*line*/) {}
  virtual void edit_beacon(Beacon& /*beacon*/) {}
  /// Its own votes are signed again.
  virtual void edit_own_vote(Vote& /*vote*/) {}
  /// A batch that is left with no votes is not sent.
  virtual void edit_batch(VoteBatch& /*batch*/) {}

  /// The group that the honest code follows, as of its last beacon.
  [[nodiscard]] const Datum* datum() const { return datums_.empty() ? nullptr : &datums_.back(); }
  /// The group's time at the claim's instant, if the claim bounds it.
  [[nodiscard]] std::optional<MeshTime> group_time(const Claim& claim) const;
  /// A group of itself and three members of the present one, which claims to be that one's better placed
  /// heir.
  [[nodiscard]] std::optional<Telling> invitation(const Claim& claim);
  /// Its first line for a new group, whose time is `time` when its counter is `at`. It boasts all it can.
  [[nodiscard]] Telling invitation(const Charter& charter, MeshTime time, Nanos at) const;
  /// Its place in the datum, if it is a member.
  [[nodiscard]] std::optional<std::size_t> own_place() const;
  /// A member's line, or its own, whether or not a neighbour lacks it.
  void tell_line(News& news, std::size_t member) const;
  void tell_own_line(News& news) const;
  [[nodiscard]] std::optional<VoteBatch> votes_in(MessageKind kind, ByteView body) const;
  void send(const VoteBatch& batch, std::optional<DeviceId> to);
  /// In the highest class, and to all if `to` is absent.
  void send(MessageKind kind, ByteView body, std::optional<DeviceId> to);
  [[nodiscard]] std::optional<DeviceId> any_neighbour();

  [[nodiscard]] const LiarSetup& setup() const { return setup_; }
  [[nodiscard]] const Roster& roster() const { return *setup_.identity.roster; }
  [[nodiscard]] Member self() const { return {setup_.identity.device, setup_.identity.boot}; }
  [[nodiscard]] Counter now() const { return now_; }
  [[nodiscard]] Nanos shift_now() const { return setup_.shift_at(now_); }
  /// The lie's `offset_us`, or `usual` if it gives none.
  [[nodiscard]] Nanos offset_or(Nanos usual) const {
    return setup_.lie.shift(0) != 0 ? setup_.lie.shift(0) : usual;
  }
  /// One of the yes-or-no choices that make up the variant.
  [[nodiscard]] bool chose(unsigned choice) const { return (setup_.variant() >> choice & 1U) != 0; }
  /// Which of the enumeration's ways the variant picks. Variant 1 is the first.
  template <class Way>
  [[nodiscard]] Way way() const {
    return static_cast<Way>((setup_.variant() - 1) % static_cast<std::uint64_t>(Way::count));
  }
  Random& random() { return random_; }

 private:
  void edit_lines(Telling& telling, const Claim& claim);

  LiarSetup setup_;
  Random random_;
  Counter now_;
  std::deque<Datum> datums_;  ///< Those followed lately, the latest last.
};

}  // namespace meshtime::lab
