// A gateway's talk with the others over their cables: who is there, and messages that nobody can forge or
// replay for long.
#pragma once

#include <set>

#include "device/net/context.h"

namespace meshtime::net {

class CablePeers {
 public:
  enum class Topic : std::uint8_t {
    health,
    request,
    answer,
    echo,
    issuers,
    knocks,
    errand,
    gathered,
    bulletin,
    probe
  };
  struct Heard {
    DeviceId from = 0;
    Topic topic = Topic::health;
    ByteView body;
    Nanos delay = 0;  ///< The most that it can have taken.
  };

  /// Each peer is told something this often.
  static constexpr Nanos kPeriod = 2 * kSecond;
  /// A message must echo a reading of this gateway's counter that is no older.
  static constexpr Nanos kFreshFor = 5 * kPeriod;

  explicit CablePeers(Context& context)
      : edition(static_cast<std::uint16_t>(context.boot())), context_(context) {}

  /// Takes the list of gateways from the roster.
  void refresh();
  /// Until the next `refresh`, hears a *guest*: a gateway whose key or role is only in a later roster. It is
  /// served as any other, but not relied on, as no device here could check its word.
  void introduce(DeviceId gateway, const PublicKey& key) { peers_[gateway].guest_key = key; }
  void send(DeviceId to, Topic topic, ByteView body);
  /// Call once a period. Those out of touch get only a sign of life.
  void tell_all(const std::vector<Bytes>& news);
  /// Takes untrusted bytes. Gives nothing unless they are authentic and fresh.
  std::optional<Heard> hear(ByteView bytes);

  [[nodiscard]] std::vector<DeviceId> in_touch(bool with_guests = false) const;
  /// Names its side of a cut in the cable: 0 while it is in touch with most gateways.
  [[nodiscard]] std::uint8_t side() const;
  /// For how long the last has been silent, of those that have not been heard `since` and may be beyond a cut
  /// of which devices have yet to hear. With `probe`, those that still count as in touch are asked to answer.
  std::optional<Nanos> fresh_silence(Uptime since, bool probe);
  /// True once after that gateway has been heard in a new start.
  bool take_restart(DeviceId peer) { return std::exchange(peers_.at(peer).restarted, false); }
  /// Those in touch that are archiving.
  [[nodiscard]] std::vector<DeviceId> able() const;
  /// Every other gateway of the roster.
  [[nodiscard]] std::vector<DeviceId> all() const;
  /// The gateway that should archive this one's batches too.
  [[nodiscard]] std::optional<DeviceId> partner() const;
  /// It is one of the few that follow this gateway by number, and so its likeliest partner at an earlier
  /// start.
  [[nodiscard]] bool is_next_in_line(DeviceId peer) const;
  /// It has left a batch unanswered, so others go first for a while.
  void pass_over(DeviceId peer);

  /// This gateway's archive has a log of that device's.
  void note_issuer(DeviceId issuer);
  /// That gateway has said so of its own, at any time since this one started.
  [[nodiscard]] bool has_held(DeviceId peer, DeviceId issuer) const;
  /// The same, or it has yet to list them all. No other need be asked about that device's logs.
  [[nodiscard]] bool may_hold(DeviceId peer, DeviceId issuer) const;

  /// Changes whenever this gateway's `edition` does, or that of any other.
  [[nodiscard]] std::uint16_t joint_edition() const;

  /// Keys that a later roster has ended. They are neither heard nor sent anything.
  std::vector<PublicKey> barred;

  // What this gateway tells them of itself.
  bool archiving = false;
  /// Changes whenever its archive may have lost something, as it may have while the gateway was off, and
  /// whenever it loses touch with another.
  std::uint16_t edition;
  bool has_listed_issuers = false;  ///< `note_issuer` has been told of every one.

 private:
  struct Other {
    PublicKey key{};
    std::optional<PublicKey> guest_key;
    bool is_guest = false;  ///< That is the key by which it was last heard.
    BootId boot = 0;
    std::uint64_t seconds = 0;  ///< Its counter, to be echoed.
    bool restarted = false;
    bool archiving = false;
    std::uint16_t edition = 0;
    Uptime in_touch_until;
    bool was_in_touch = false;  ///< In the last period.
    Uptime passed_over_until;
    std::vector<bool> issuers;               ///< By device.
    std::size_t issuers_known = 0;           ///< How much of its list, in this start of its, has come here.
    std::size_t issuers_told = 0;            ///< The same the other way, by its word.
    std::optional<std::size_t> all_issuers;  ///< The length of its list, once that is whole.
  };

  void tell_issuers(DeviceId to, std::size_t from);
  void take_issuers(Other& peer, Reader in);

  Context& context_;
  std::map<DeviceId, Other> peers_;
  std::vector<DeviceId> issuers_;  ///< It only grows at its end, so a count says how much a peer has.
  std::set<DeviceId> listed_;      ///< The same.
};

}  // namespace meshtime::net
