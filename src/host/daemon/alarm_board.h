// The last day's urgent stamps, as every gateway shows them. Archives are the record, and this only a view.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "common/base/random.h"
#include "device/log/cable.h"
#include "host/ipc/protocol.h"
#include "host/os/host_clock.h"
#include "inquiry/names.h"

namespace meshtime {

/// The gateway that an alarm reaches tells all the others at once. Each also lists what it has to one other
/// every second, and is sent the rest, which mends any loss or outage. An alarm travels with its whole entry,
/// and each gateway checks the issuer's signature, so none can make one up. No I/O.
class AlarmBoard {
 public:
  static constexpr Nanos kKeptFor = 86'400 * kSecond;
  static constexpr Nanos kListEvery = kSecond;
  /// Past this, the device that has most loses the earliest under its commonest label. So a stuck sensor
  /// displaces only itself, and tremors no gas alarm.
  static constexpr std::size_t kMaxAlarms = 1024;
  /// So many that have left the board are remembered, lest they ring again.
  static constexpr std::size_t kMaxGone = 65'536;
  static constexpr std::size_t kMaxSavedBytes = 16U << 20U;

  explicit AlarmBoard(std::uint64_t seed) : random_(seed) {}

  /// `present` is this gateway's answer. These two take untrusted input.
  void take(const ArchiveBatch& batch, const Roster& roster, const std::function<Answer()>& present,
            HostTime now);
  void take(const Bulletin& bulletin, const Roster& roster, const std::function<Answer()>& present,
            HostTime now);
  /// Takes one from the archive. If it `was_there` at the start and the saved board lacked it, it came just
  /// before the stop, and may not have rung. With no saved board, it counts as having arrived when it was
  /// raised.
  void recall(Bytes proof, const Roster& roster, const Answer& present, HostTime now, bool was_there = true);
  /// Other branches of the roster. A device that only one of those has can raise an alarm too.
  void set_rivals(std::vector<RosterPtr> rivals);
  /// Call now and then. It names the alarms by a new roster, and dates them once the gateway has a time.
  void review(const Roster& roster, const Answer& present, HostTime now);
  [[nodiscard]] bool is_due(HostTime now) const {
    return !untold_.empty() || !replies_.empty() || now >= list_at_;
  }
  /// Returns what to send.
  std::vector<Bulletin> run(const std::vector<DeviceId>& in_touch, HostTime now);
  [[nodiscard]] ipc::Alarms list(HostTime now) const;
  [[nodiscard]] std::uint64_t arrived() const { return arrived_; }

  /// Grows whenever the board should be saved again.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  [[nodiscard]] Bytes save(HostTime now) const;
  /// No host's clock is trusted to say how long the gateway was off, so until `review` the span `since_saved`
  /// only adds to the ages that are listed, and ends no alarm's news. `date` is the host's, since 1970.
  void restore(ByteView saved, HostTime now, Nanos date = 0, Nanos since_saved = 0);

 private:
  struct Posted {
    StampId id;
    std::string label;
    std::optional<Bytes> data;
    HostTime arrived;  ///< At this gateway.
    std::optional<Nanos> delay;
    SharedBytes proof;                   ///< If there was no room to save it, it is fetched again.
    std::shared_ptr<const Entry> entry;  ///< From that, once the roster bears it out.
    bool restored = false;               ///< It may have arrived earlier.
    Nanos save_at_age = 0;
    // By the last roster that bore it out:
    DeviceId issuer = 0;
    std::string name;
    std::string place;
  };
  /// A digest of the id, the label and the data, so a false copy hides no true one.
  using Key = std::uint64_t;

  /// A proof that is arriving. A cable may reorder and lose its pieces, and the next list asks for them
  /// again.
  struct Partial {
    Key key = 0;
    std::vector<Bytes> pieces;
  };

  class Worth;

  static Key key_of(const Posted& alarm);
  /// Some cables drop fragments, so each piece fits a datagram.
  static std::vector<Bytes> pieces_of(const Posted& alarm, HostTime now);
  /// Makes room for it, if it is new.
  Partial& partial_from(DeviceId from, Key key, std::size_t count);
  /// Posts every alarm of an entry, and returns those that are new.
  std::vector<Key> post_all(const std::shared_ptr<const Entry>& entry, const SharedBytes& proof,
                            const Roster& roster, const std::function<Answer()>& present, HostTime now);
  void take_piece(DeviceId from, Reader in, const Roster& roster, const std::function<Answer()>& present,
                  HostTime now);
  static void write(Writer& out, const Posted& alarm, HostTime now);
  static Posted posted(std::shared_ptr<const Entry> entry, std::size_t index, SharedBytes proof,
                       const Answer& present, HostTime now);
  [[nodiscard]] std::shared_ptr<const Entry> open(ByteView proof, const Roster& roster) const;
  void name(Posted& alarm, const Roster& roster, const inquiry::Whereabouts& whereabouts) const;
  /// Absent unless it is new, and stays.
  std::optional<Key> post(Posted alarm, const Roster& roster);
  [[nodiscard]] Nanos listed_age(const Posted& alarm, HostTime now) const;
  void shed_excess();
  void note_gone(Key key);
  void answer_list(DeviceId to, Reader in, HostTime now);
  void add_lists(DeviceId to, std::vector<Bulletin>& bulletins) const;

  Random random_;
  std::vector<RosterPtr> rivals_;
  std::map<Key, Posted> alarms_;
  std::deque<Bytes> unopened_;  ///< From the archive, under a roster that has yet to come.
  std::set<Key> gone_;
  std::deque<Key> gone_in_order_;
  bool was_restored_ = false;
  Nanos since_saved_ = 0;
  Digest reviewed_head_{};
  std::uint64_t changes_ = 0;
  std::map<DeviceId, std::list<Partial>> partial_;  ///< From each gateway, the latest first.
  std::vector<Key> untold_;
  std::map<DeviceId, HostTime> paid_at_;  ///< The alarms of a device that floods spread only by the lists.
  std::vector<Bulletin> replies_;
  std::uint64_t arrived_ = 0;
  HostTime list_at_;
};

}  // namespace meshtime
