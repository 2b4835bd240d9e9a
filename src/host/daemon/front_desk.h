// Turns clients' requests into calls on the device, and its results into replies.
#pragma once

#include <unordered_map>

#include "host/daemon/alarm_desk.h"
#include "host/daemon/client_server.h"
#include "host/daemon/join_list.h"
#include "host/daemon/log_desk.h"
#include "host/daemon/neighbour_watch.h"
#include "host/daemon/past_readings.h"
#include "host/daemon/platform.h"
#include "host/daemon/spot_check_desk.h"

namespace meshtime {

class FrontDesk {
 public:
  /// `status` is the daemon's running account of itself, all but the timekeeper's part.
  FrontDesk(EventLoop& loop, const std::filesystem::path& folder, Device& device, Platform& platform,
            ipc::Report& status, DiskThread& disk, const KnownRosters& rosters);

  /// All that `status` shows. Logs any neighbour that has gone silent since the last call.
  ipc::Report report();
  [[nodiscard]] bool owes_assurances() const { return !to_assure_.empty(); }
  void finish(StampResult result);
  /// Takes the result if it is a collector's, and says whether it was.
  bool finish(DiskResult& result) { return logs_.finish(result); }
  /// Has `publish` put on the page what clients have asked it to keep, and only then answers them. If that
  /// throws std::runtime_error, they are refused.
  void give_assurances(const std::function<void(std::span<const Outlook>)>& publish);
  void list_newcomers();
  /// See `AlarmDesk::run`.
  void post_alarms() { alarms_.run(); }
  [[nodiscard]] const RosterCourier* courier() const { return alarms_.courier(); }
  void check_hearsay() { spot_checks_.run(device_, platform_.now()); }
  /// Call on each of the device's timers.
  void keep_reading(Counter now);
  /// The same.
  void note_awake(Counter now);
  void keep_listening() { clients_.keep_listening(); }
  void resume() { clients_.resume(); }
  void flush() { clients_.flush(); }

 private:
  struct Pending {
    ReplyTo to;
    std::uint32_t index = 0;
    bool is_stamp = false;
    bool want_record = true;
    bool keyed = false;
    bool urgent = false;
  };

  void take(std::uint64_t client, const ipc::Request& request, Counter arrived);
  void handle(const ReplyTo& to, const ipc::Now& request);
  void handle(const ReplyTo& to, const ipc::Capture& request);
  void handle(const ReplyTo& to, const ipc::AnswersAt& request);
  void handle(const ReplyTo& to, const ipc::Stamp& request);
  void handle(const ReplyTo& to, const ipc::StampUnderTwoKeys& request);
  void handle(const ReplyTo& to, const ipc::KeepTrails& request);
  void handle(const ReplyTo& to, const ipc::Get& request);
  void handle(const ReplyTo& to, const ipc::AskMine& request);
  void handle(const ReplyTo& to, const ipc::AskRoster& request);
  void handle(const ReplyTo& to, const ipc::AskReport& request);
  void handle(const ReplyTo& to, const ipc::Assure& request) { to_assure_.emplace_back(to, request.until); }
  void handle(const ReplyTo& to, const ipc::AskNewcomers& request);
  void handle(const ReplyTo& to, const ipc::OfferRoster& request);
  void handle(const ReplyTo& to, const ipc::AskCensus& request);
  void handle(const ReplyTo& to, const ipc::AskAfar& request);
  void handle(const ReplyTo& to, const ipc::AskAlarms& request);
  /// The rest are a collector's.
  void handle(const ReplyTo& to, const auto& request) { logs_.handle(to, request, arrived_); }
  /// Why a request that may use so much of the reserve must be turned away; empty if it need not.
  [[nodiscard]] std::string lack_of_room(std::size_t reserve) const;
  void note_refusal(Counter now);
  /// A ticket for the device, or nothing if the client has been told that there is no room.
  std::optional<std::uint64_t> admit(const Pending& pending, Counter now);
  /// For a capture from an earlier start, if that left its evidence.
  [[nodiscard]] std::optional<std::pair<Answer, Evidence>> recall(const ipc::Captured& at,
                                                                  PastReadings::Use use) const;
  void conclude(const Pending& pending, StampResult result);

  Device& device_;
  Platform& platform_;
  std::vector<std::pair<ReplyTo, Counter>> to_assure_;
  ipc::Report& status_;
  ClientServer clients_;
  LogDesk logs_;
  AlarmDesk alarms_;
  SpotCheckDesk spot_checks_;
  NeighbourWatch neighbours_;
  JoinList newcomers_;
  std::unordered_map<std::uint64_t, Pending> pending_;
  std::uint64_t last_ticket_ = 0;
  std::optional<PastReadings> past_;
  std::optional<Answer> kept_;  ///< The last that went there.
  Counter last_awake_;
  std::optional<Counter> refused_;  ///< When the device was last told of a refusal.
  std::optional<Counter> resumed_;  ///< After the last long pause.
  Counter arrived_;                 ///< When the request in hand was read.
};

}  // namespace meshtime
