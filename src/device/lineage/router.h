// Takes a request to a device several hops away, and brings its reply back. Relays keep nothing on disk.
#pragma once

#include <map>

#include "device/lineage/holder_table.h"
#include "device/lineage/log_state.h"
#include "device/lineage/transfer_sender.h"

namespace meshtime {

/// The first byte of a routed request.
enum class Errand : std::uint8_t {
  keep,   ///< Far copies.
  free,   ///< Word that entries are archived.
  check,  ///< Which far copies are still held.
};

/// A relay can drop or change anything, so the ends sign what matters.
class Router {
 public:
  static constexpr std::size_t kMaxOnward = 32;
  static constexpr std::size_t kMaxRelayed = 64;
  static constexpr std::size_t kMaxRelayedBytes = 128 * std::size_t{1024};

  /// Where a request goes: along `route`, and then away from it by `onward` quarters of the range, or as far
  /// as the way leads.
  struct Heading {
    Route route;
    std::size_t onward = 0;
    std::uint8_t detour = 0;  ///< Each value but 0 leads through some other relays than the best.
  };
  /// Gets the whole route that the request took, and the reply; or an empty route if none came in time. The
  /// reply is empty if a relay could not pass the request on.
  using Replied = std::function<void(const Route& route, ByteView reply)>;
  /// `path` starts at the origin and ends here. `short_by` is how much of the onward distance could not be
  /// gone.
  using Handler = std::function<void(const std::vector<DeviceId>& path, std::size_t short_by,
                                     ByteView request, std::function<void(Bytes reply)> respond)>;

  Router(Context& context, HolderTable& holders, TransferSender& transfers, Handler handler)
      : context_(context), holders_(holders), transfers_(transfers), handler_(std::move(handler)) {}

  void request(const Heading& heading, ByteView request, Nanos patience, Replied done);
  /// The best first hop away from here, and from `others`. Absent if no neighbour hears anybody new.
  [[nodiscard]] const HolderTable::Holder* first_hop(HolderTable::Surroundings others,
                                                     std::uint8_t detour) const;

  void on_message(ByteView message);
  void on_timer();
  [[nodiscard]] Counter next_timer() const;

 private:
  struct Packet {
    bool is_reply = false;
    std::uint16_t id = 0;
    std::vector<DeviceId> path;  ///< From its sender.
    std::size_t onward = 0;
    std::uint8_t detour = 0;
    ByteView body;
  };
  struct Waiting {
    Counter until;
    Replied done;
  };

  [[nodiscard]] const HolderTable::Holder* next_hop(const Packet& packet) const;
  [[nodiscard]] bool is_padded(const Packet& packet, std::size_t here) const;
  [[nodiscard]] std::optional<Packet> failure_of(const Packet& packet) const;
  void forward(const Packet& packet, DeviceId to);
  void deliver(const Packet& packet);

  Context& context_;
  HolderTable& holders_;
  TransferSender& transfers_;
  Handler handler_;
  std::map<std::uint16_t, Waiting> waiting_;
  std::uint16_t last_id_ = static_cast<std::uint16_t>(context_.random.next());
  std::size_t relayed_ = 0;
  std::size_t relayed_bytes_ = 0;
};

}  // namespace meshtime
