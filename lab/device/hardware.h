// The emulated hardware of one device process, under the product's own daemon loop.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "host/daemon/platform.h"
#include "lab/device/air.h"
#include "lab/device/cable.h"
#include "lab/device/script.h"
#include "lab/world/cast.h"
#include "lab/world/feed.h"
#include "lab/world/liar.h"
#include "lab/world/processor.h"

namespace meshtime::lab::processes {

/// Its counter starts when it is made. It follows the board's script before each reading, so an event that is
/// published ahead of its instant takes effect exactly then.
///
/// After a delay by the host, the device is given its frames and timers as of their own instants, in order,
/// so that it keeps its slots. Its time never goes back, what it sends never arrives before it was made, and
/// a client is served only once it has caught up with the request.
class Hardware final : public Platform, private Air::Listener {
 public:
  /// The board and the mine must outlive it.
  Hardware(const Board& board, Mine& mine, DeviceNumber device, std::filesystem::path folder,
           LiarFactory make_liar);

  Counter now() override;
  CalendarTime calendar() override { return oscillator_.calendar(latest_); }
  std::optional<Counter> reading_since(HostTime asked) override;
  HostTime host_time(Counter /*at*/) override { return HostTime::never(); }
  HostClocks start_clocks(const MineRules& /*rules*/) override { return {{.one_crystal = true}}; }
  void start(Port& port) override;
  void send(const OutgoingFrame& frame) override;
  void before_sleep() override;
  [[nodiscard]] HostTime next_wake() const override { return wake_; }
  void on_wake() override { advance(false); }
  [[nodiscard]] bool on_battery() const override { return on_battery_; }
  void listen(std::vector<Listening>&& windows) override;
  [[nodiscard]] const Scheme& scheme() const override { return scheme_; }
  void on_call() override { ++unspent_.calls; }
  std::function<Counter()> work_done_at() override;
  void pace(DeviceOutput& output, bool stopping) override;
  void on_restart(BootId boot) override;
  void archive(ArchiveBatch&& batch) override;
  [[nodiscard]] std::filesystem::path archive_folder() const override {
    return cable_ ? cable_->archive_folder() : "";
  }
  [[nodiscard]] bool shares_archive() const override { return !mine_->scenario().mirrored; }
  void send_cable(const CableMessage& message) override;
  void on_accusation(const Accusation& accusation) override;
  bool disk_full() override { return active(Action::disk_full, latest_) != nullptr; }
  void on_disk_request(DiskRequest& request) override;
  void on_disk_result(DiskResult& result) override;

 private:
  Nanos timer() override;
  void on_time(Nanos at) override;
  void on_timer() override;
  void on_arrival(ByteView frame, Nanos at, std::uint8_t channel) override;
  void on_report(const FrameReport& report) override;
  void on_cable(ByteView bytes) override;

  /// The host's time, with the script followed up to it.
  Nanos present();
  /// Passes over the time for which the process, or the whole host, was frozen.
  void skip_lost_time();
  void move_to(Nanos at);
  [[nodiscard]] Counter counter(Nanos at) const { return oscillator_.counter(started_, at); }
  [[nodiscard]] Nanos instant_of(Counter reading) const;
  void follow_script();
  [[nodiscard]] const Event* active(Action action, Nanos at) const;
  void advance(bool readable);
  /// When a `gateway_down` next begins or ends.
  [[nodiscard]] Nanos next_cable_change() const;
  void follow_cable();
  void pulse();
  /// The liar in charge now, if any.
  Liar* liar(Nanos now);
  void send_lies();
  void tell_exposure();
  void tell_custody(std::span<const Custody> changes) const;
  /// Adds the work since the last call to the board, with the cryptography and the radio's time.
  void spend();

  const Board* board_;
  Mine* mine_;
  DeviceNumber device_;
  std::filesystem::path folder_;
  LiarFactory make_liar_;
  Nanos started_;
  Nanos latest_;       ///< The device's time.
  Nanos present_ = 0;  ///< The last reading of the host's.
  Nanos last_timer_ = -1;
  Nanos wanted_ = 0;  ///< A client waits for the device's time to get here.
  Nanos next_spending_ = 0;
  HostTime wake_;
  Work unspent_;
  bool catching_up_ = false;
  Oscillator oscillator_;
  Bell bell_{*board_, device_};
  Air air_;
  Feed feed_;
  bool on_battery_;
  MeteredScheme scheme_{ed25519()};
  CryptoMeter meter_;
  WriteWatch writes_{device_};
  std::unique_ptr<Processor> processor_;  ///< Only with `work_takes_time`.
  Nanos next_pulse_ = kForever;
  std::size_t script_read_ = 0;
  EventMap events_;  ///< Those that chose this device, and injected cuts.
  Port* port_ = nullptr;
  BootId boot_ = 0;
  const Event* lie_ = nullptr;
  std::unique_ptr<Liar> liar_;
  std::unique_ptr<Cable> cable_;
  std::optional<Cast> cast_;  ///< Only for a gateway.
  Nanos cable_followed_ = 0;
  Nanos next_exposure_ = started_ + kExposurePeriod;
};

/// Tells the conductor.
void tell(News news);

}  // namespace meshtime::lab::processes
