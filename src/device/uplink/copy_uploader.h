// Sends up this device's copies of the logs of devices that a gateway says are missing.
#pragma once

#include <list>

#include "device/uplink/batch_source.h"
#include "device/uplink/packet.h"

namespace meshtime::uplink {

/// One batch is out at a time. The gateway's answer to each says what it lacks next, so several holders of
/// one log share the work, and nothing that the issuer had sent goes again. No copy is erased for having been
/// sent.
class CopyUploader {
 public:
  /// The last so many entries of each log go before the older ones of any.
  static constexpr Seq kNewest = 64;
  /// Of one device's stamps, and of its journals. A gateway that has restarted asks for all that it is
  /// offered.
  static constexpr Seq kMostEntries = 4096;
  static constexpr std::size_t kMaxErrands = 256;
  static constexpr unsigned kMaxTimeouts = 6;

  /// `send` takes a packet for a gateway, which may be this device.
  CopyUploader(Context& context, const Routes& routes, std::function<void(Packet)> send)
      : context_(context), routes_(routes), send_(std::move(send)), source_(context, kReadToken) {}

  /// A gateway has begun a round.
  void on_round(const Advert& advert);
  void on_reply(ByteView body);
  void on_read(DiskResult& result) { source_.on_read(result); }
  void run();
  [[nodiscard]] Counter next_timer() const { return source_.busy() ? Counter::never() : due_; }

 private:
  static constexpr std::uint64_t kReadToken = 1;

  struct Errand {
    DeviceId gateway = 0;
    LogId log;
    Seq next = 0;
    Seq end = 0;
    std::size_t rank = 0;   ///< The lowest goes first.
    bool offered = false;   ///< The gateway has said that it lacks `next`.
    unsigned timeouts = 0;  ///< In a row.
  };

  void add(const Errand& errand);
  void send(ByteView batch, Seq end);
  void go_on(Seq next);
  void time_out();
  void drop_first();

  Context& context_;
  const Routes& routes_;
  std::function<void(Packet)> send_;
  BatchSource source_;
  std::list<Errand> errands_;   ///< The first is in hand.
  std::optional<Seq> awaited_;  ///< The end of the batch that is out.
  Counter due_ = Counter::never();
  unsigned attempt_ = 0;  ///< Picks the lane. It stays while it works.
};

}  // namespace meshtime::uplink
