// Finds out, on the authority's call, which voters are alive and who should hold the seats. No I/O.
#pragma once

#include <vector>

#include "common/base/deadline.h"
#include "common/base/message.h"
#include "common/base/random.h"
#include "device/roster/roster.h"

namespace meshtime {

/// A roster, and a key of this device's that is live in it.
struct Credentials {
  RosterPtr roster;
  KeyPair key;
  std::optional<DeviceId> renumbered;  ///< The device's number, if a merge has given it another.
};

/// What a device has heard of the latest census.
struct CensusReport {
  std::uint64_t number = 0;  ///< 0 if there has been none.
  bool finished = false;     ///< Answers have stopped coming.
  std::vector<Bytes> answers;
};

/// A number above `last`, for a census of the devices that follow `group`, or else of all. A message crosses
/// a single link and time does not, so only those of one group can vote together.
std::uint64_t census_number(std::uint64_t last, const std::optional<GroupId>& group);
/// A call, which devices follow if `number` is above that of the last one that they heard from its signer.
/// It asks after the voters, and up to `kMaxVoters` devices that are `named`.
Bytes census_call(const KeyPair& signer, std::uint64_t number, const Roster& roster,
                  std::span<const DeviceId> named = {});
/// The fixed device that signed this answer to that census, if one did.
std::optional<DeviceId> census_answerer(ByteView answer, std::uint64_t number, const Roster& roster);

/// The call is flooded. Fixed devices sign an answer, those with low tickets first, and every device passes
/// on the answers of those that were asked after, and of the `kMaxVoters` lowest tickets that it has met. So
/// each device comes to know the draw among all the devices that it can reach, and no liar can make a dead
/// one seem alive. Devices tell each other what they hold, ever more rarely while they agree, and send again
/// what a neighbour lacks. In a census of one group, a device takes no part until it follows that.
class Census {
 public:
  Census(DeviceId device, std::uint64_t seed) : device_(device), random_(seed) {}

  /// The body of a `MessageKind::roster` message, untrusted. True for a new call.
  bool on_message(ByteView body, const Roster& roster, Uptime now, bool from_outsider = false);
  /// Through a hand-over, answers still name the `parent` of the group that is followed, and so do calls.
  void set_group(const std::optional<GroupId>& followed, const GroupId& parent = 0) {
    group_ = followed;
    parent_ = parent;
  }
  /// A neighbour has an older roster, in which the call's signer may be unknown. It is called again.
  void on_neighbour_behind(const Roster& roster, Uptime now);
  /// Appends whatever is due to `out`. Only a device that `is_able` to vote answers.
  void on_timer(const Credentials& own, bool is_able, Uptime now, std::vector<Message>& out);

  [[nodiscard]] Uptime next_timer() const;
  [[nodiscard]] CensusReport report(const Roster& roster, Uptime now) const;

 private:
  /// The call, or an answer.
  struct Item {
    Bytes bytes;
    DeviceId device = 0;
    Digest ticket{};
    int heard = 0;  ///< Copies since it became due.
    int sent = 0;
    Uptime due = Uptime::never();
  };

  /// Keeps an answer of `device`'s if it is wanted, and if `make` gives one.
  template <class Make>
  void keep(DeviceId device, const Roster& roster, Uptime now, Make make);
  [[nodiscard]] bool is_asked_after(DeviceId device, const Roster& roster) const;
  void on_call(ByteView body, std::uint64_t number, const Roster& roster, Uptime now);
  /// Passes the call on and plans its answer, or if it is not asked, looks again later.
  void take_part(const Roster& roster, Uptime now);
  /// Answers an older call with the latest.
  void remind(const Roster& roster, Uptime now);
  void on_summary(ByteView body, const Roster& roster, Uptime now);
  [[nodiscard]] Bytes summary(std::uint16_t salt) const;
  void summarize_soon(const Roster& roster, Uptime now);
  std::optional<Bytes> next_message(const Roster& roster, Uptime now);

  DeviceId device_;
  Random random_;
  std::uint64_t number_ = 0;
  std::optional<PublicKey> signer_;  ///< Of that call.
  std::vector<DeviceId> named_;      ///< In it.
  std::optional<GroupId> group_;
  GroupId parent_;
  bool takes_part_ = false;
  Uptime remind_at_;
  std::vector<Item> items_;  ///< The call, then at most three times `kMaxVoters` answers, by ticket.
  Uptime answer_at_ = Uptime::never();  ///< Or to look again whether it takes part.
  Uptime summary_at_ = Uptime::never();
  int calm_summaries_ = 0;  ///< Turns since the last sign of disagreement.
  int agreeing_ = 0;        ///< Summaries like its own, heard since its last turn.
  Uptime ends_;
  Uptime quiet_until_;  ///< Keeps the census to a small share of the air.
  Uptime last_news_;
};

}  // namespace meshtime
