// The last day's urgent stamps, as every gateway shows them. Archives are the record, and this only a view.
#pragma once

#include <map>

#include "common/base/random.h"
#include "device/log/cable.h"
#include "host/ipc/protocol.h"
#include "host/os/host_clock.h"

namespace meshtime {

/// The gateway that an alarm reaches tells all the others at once. Each also lists what it has to one other
/// every second, and is sent the rest, which mends any loss or outage. An alarm travels with its whole entry,
/// and each gateway checks the issuer's signature, so none can make one up. No I/O.
class AlarmBoard {
 public:
  static constexpr Nanos kKeptFor = 86'400 * kSecond;
  static constexpr Nanos kListEvery = kSecond;
  /// Past either, the device that has most loses its oldest. So a stuck sensor displaces only itself.
  static constexpr std::size_t kMaxAlarms = 1024;
  static constexpr std::size_t kMaxOfOne = 16;
  static constexpr std::size_t kMaxSavedBytes = 16U << 20U;

  explicit AlarmBoard(std::uint64_t seed) : random_(seed) {}

  /// `present` is this gateway's answer. These two take untrusted input.
  void take(const ArchiveBatch& batch, const Roster& roster, const std::function<Answer()>& present,
            HostTime now);
  void take(const Bulletin& bulletin, const Roster& roster, const std::function<Answer()>& present,
            HostTime now);
  [[nodiscard]] bool is_due(HostTime now) const {
    return !untold_.empty() || !replies_.empty() || now >= list_at_;
  }
  /// Returns what to send.
  std::vector<Bulletin> run(const std::vector<DeviceId>& in_touch, HostTime now);
  [[nodiscard]] ipc::Alarms list(const Roster& roster, HostTime now) const;
  [[nodiscard]] std::uint64_t arrived() const { return arrived_; }

  /// `date` is on a clock that runs through a restart.
  [[nodiscard]] Bytes save(HostTime now, Nanos date) const;
  void restore(ByteView saved, HostTime now, Nanos date);

 private:
  struct Posted {
    StampId id;
    std::string label;
    std::optional<Bytes> data;
    HostTime arrived;
    std::optional<Nanos> delay;
    /// Its packed entry and the blobs, each `sized`. If there was no room to save it, it is fetched again.
    SharedBytes proof;
  };
  /// A digest of the id, the label and the data, so a false copy hides no true one.
  using Key = std::uint64_t;

  /// The proof that one gateway is sending.
  struct Partial {
    Key key = 0;
    std::vector<Bytes> pieces;
  };

  static Key key_of(const Posted& alarm);
  /// Some cables drop fragments, so each piece fits a datagram.
  static std::vector<Bytes> pieces_of(const Posted& alarm, HostTime now);
  void take_piece(DeviceId from, Reader in, const Roster& roster, const std::function<Answer()>& present,
                  HostTime now);
  static void write(Writer& out, const Posted& alarm, HostTime now);
  void read_all(Reader in, HostTime written, HostTime now);
  /// Absent unless it is new, and stays.
  std::optional<Key> post(const Posted& alarm, HostTime now);
  void shed_excess();
  void answer_list(DeviceId to, Reader in, HostTime now);
  void add_lists(DeviceId to, std::vector<Bulletin>& bulletins) const;

  Random random_;
  std::map<Key, Posted> alarms_;
  std::map<DeviceId, Partial> partial_;
  std::vector<Key> untold_;
  std::map<DeviceId, HostTime> paid_at_;  ///< The alarms of a device that floods spread only by the lists.
  std::vector<Bulletin> replies_;
  std::uint64_t arrived_ = 0;
  HostTime list_at_;
};

}  // namespace meshtime
