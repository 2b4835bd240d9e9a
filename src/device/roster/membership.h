// A running device's roster and signing key, kept up to date and across restarts. No I/O.
#pragma once

#include "common/base/disk.h"
#include "device/roster/census.h"
#include "device/roster/spreader.h"

namespace meshtime {

/// What a membership asks of its owner, who takes these after each call.
struct MembershipOutput {
  std::vector<Message> messages;
  std::vector<DiskRequest> disk;
  /// To use from now on. Held back while the device has no live key, so that it never signs in the name of a
  /// version under which the signature would fail.
  std::optional<Credentials> credentials;
};

class Membership {
 public:
  /// The first byte of its keys on the disk, and the bit that marks its disk tokens.
  static constexpr std::uint8_t kDiskPrefix = 0xF0;
  static constexpr std::uint64_t kDiskToken = std::uint64_t{1} << 63U;
  /// How long the old key stays in use after a rotation arrives, so that the whole mine has heard first. It
  /// begins anew while a neighbour is still catching up.
  static constexpr Nanos kKeyOverlap = 300 * kSecond;

  /// Starts by asking the disk for the updates that it saved before.
  Membership(DeviceId device, Credentials start, std::uint64_t seed, Counter now);

  /// An outsider is a neighbour that is known not to follow this device's group.
  void on_message(ByteView body, Counter now, bool from_outsider = false);
  /// See `Spreader::on_doubt`.
  void on_doubt(Counter now) { spreader_.on_doubt(clock_.read(now)); }
  /// For results whose token has the bit `kDiskToken`.
  void on_disk(const DiskResult& result, Counter now);
  void on_timer(Counter now);
  /// Takes signed updates laid end to end, skipping those that it holds. A refusal leaves its roster as it
  /// is. Those of another branch are refused until they end in a merge of its own.
  Problem offer(ByteView updates, Counter now);
  /// Starts a census, unless `call` is empty, and reports on the latest. The call must be new, and the
  /// authority's.
  Checked<CensusReport> census(ByteView call, Counter now);
  /// A private key that a rotation has named, or will.
  void add_key(const KeyPair& key, Counter now);

  /// A device that cannot save a pledge cannot vote, and so answers no census.
  void set_able_to_vote(bool able) { able_to_vote_ = able; }
  void set_group(const std::optional<GroupId>& followed, const GroupId& parent = 0) {
    census_.set_group(followed, parent);
  }

  /// The first version of which it has lately been shown another signed update than it holds.
  [[nodiscard]] std::optional<std::uint32_t> fork() const;
  /// Another branch that some device goes by, or null. After a census, it is known across the mine.
  [[nodiscard]] RosterPtr rival() const;
  [[nodiscard]] Counter next_timer() const;
  MembershipOutput& output() { return output_; }
  /// The newest version heard of.
  [[nodiscard]] const RosterPtr& roster() const { return spreader_.roster(); }
  /// True once the updates that were saved have been read.
  [[nodiscard]] bool loaded() const { return loaded_; }
  /// False once the device is revoked, or its key is retired and it lacks the next.
  [[nodiscard]] bool has_live_key() const { return in_use_.roster == roster(); }

 private:
  void load();
  /// True if the disk may hold more.
  bool restore(const std::vector<Row>& rows);
  void on_neighbour_behind(std::uint32_t version);
  void save();
  void choose_key();
  void settle();

  DeviceId device_;
  UptimeClock clock_;
  Spreader spreader_;
  Census census_;
  Credentials in_use_;
  std::optional<KeyPair> next_key_;
  Deadline switch_at_;
  std::uint32_t awaited_ = 0;    ///< A version that has the next key,
  std::uint32_t caught_up_ = 0;  ///< and the highest before it that a neighbour has announced.
  RosterPtr saved_;              ///< It is on the disk, or came with the start.
  RosterPtr saving_;             ///< What `saved_` becomes if the write in hand succeeds.
  std::uint32_t read_;           ///< Rows up to this version have been loaded.
  bool rereading_ = false;
  bool loaded_ = false;
  bool disk_busy_ = false;
  bool able_to_vote_ = true;
  Deadline retry_at_;
  MembershipOutput output_;
};

}  // namespace meshtime
