#include "host/daemon/serve.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "common/base/error.h"
#include "device/log/store/owner.h"
#include "device/mac/frames.h"
#include "device/roster/signed_roster.h"
#include "device/steering/mesh_clock.h"
#include "host/daemon/disk_thread.h"
#include "host/daemon/front_desk.h"
#include "host/daemon/record_warnings.h"
#include "host/daemon/roster_news.h"
#include "host/daemon/roster_saver.h"
#include "host/ipc/page.h"
#include "host/os/entropy.h"
#include "host/os/folder.h"
#include "host/os/mailbox.h"
#include "host/provision/folder.h"

namespace meshtime {
namespace {

constexpr std::size_t kFlagsKept = 32;
constexpr Nanos kLongestFlush = 5 * kSecond;
constexpr Nanos kDiskLookPeriod = 5 * kSecond;
/// The store grows by steps of this size.
constexpr std::uint64_t kLeastRoom = 64 << 10;
/// Apart from the device's tokens, and the collectors'.
constexpr std::uint64_t kOwnerToken = std::uint64_t{1} << 61U;
constexpr Nanos kPageRetry = 10 * kSecond;
/// A disk counts as mended after this long without a failure.
constexpr Nanos kDiskErrorMemory = 60 * kSecond;

class Daemon final : public Port {
 public:
  Daemon(const std::filesystem::path& folder, const Identity& identity,
         const std::optional<KeyPair>& next_key, Platform& platform)
      : folder_(folder),
        platform_(platform),
        status_{.device = identity.device},
        loop_([this] { on_timer(); }, [this] { on_signal(); }),
        device_(identity, platform.now(), platform.calendar()),
        disk_(folder,
              [this](std::vector<DiskResult> results) {
                from_disk_.post([this, done = std::move(results)]() mutable { on_disk(done); });
              }),
        roster_news_(folder, device_, disk_),
        desk_(loop_, folder, device_, platform, status_, disk_, roster_news_.known()),
        roster_saver_(folder, loop_, disk_, device_, platform) {
    watch(from_disk_.fd(), [this] { from_disk_.run(); });
    disk_.submit({{.token = kOwnerToken, .reads = {keys_under(table_key(Table::owner), 1)}}}, false);
    if (next_key) device_.add_key(*next_key, platform.now());
    open_page();
    spdlog::info("device {} started as boot {}", identity.device, to_hex(identity.boot));
  }

  void run() {
    platform_.start(*this);
    try {
      for (settle(); !stopping_ && !(signalled_ && device_.may_stop(platform_.now())); settle())
        loop_.run_one();
    } catch (const CounterBroken& broken) {
      write_everything(broken.last_reading);
      throw;
    }
    stopping_ = true;
    roster_saver_.finish();
    roster_news_.finish();
    write_everything(platform_.now());
    settle();
  }

  void on_frame(ByteView frame, Counter arrived, std::uint8_t channel) override {
    count(status_.counters.received, frame);
    device_.on_frame(frame, arrived, platform_.now(), channel);
  }

  void on_sent(std::uint32_t stamp_token, Counter sent, std::size_t frame_bytes) override {
    device_.on_sent(stamp_token, sent, frame_bytes);
  }

  void on_dropped(std::uint32_t stamp_token) override { device_.on_dropped(stamp_token, platform_.now()); }

  void on_feed(const FeedPulse& pulse) override {
    ++status_.counters.feed_pulses;
    device_.on_feed(pulse);
  }

  void transmit() override {
    DeviceOutput& output = device_.output();
    // Sending can call back into the device, which may then ask for more.
    while (!output.frames.empty()) {
      for (const OutgoingFrame& frame : std::exchange(output.frames, {})) {
        // An answer has the kind of its message, which may be a later version's.
        const MessageKind kind = frame.kind == kLaterMessage ? MessageKind::uplink : frame.kind;
        count(status_.counters.sent.at(static_cast<std::size_t>(kind)), frame.bytes);
        platform_.send(frame);
      }
    }
    if (auto windows = std::exchange(output.listen, std::nullopt)) platform_.listen(std::move(*windows));
  }

  void watch(int fd, std::function<void()> ready) override {
    watches_.try_emplace(fd, loop_, fd, std::move(ready));
  }
  void unwatch(int fd) override { watches_.erase(fd); }
  [[nodiscard]] const Roster& roster() const override { return *device_.roster(); }
  [[nodiscard]] const KnownRosters& known_rosters() const override { return roster_news_.known(); }
  [[nodiscard]] bool has_caught_up() const override { return roster_news_.has_caught_up(); }
  [[nodiscard]] Answer answer(Counter at) const override { return device_.answer(at); }
  Device& device() override { return device_; }
  ipc::Report report() override { return desk_.report(); }
  void stop() override { stopping_ = true; }

 private:
  static void count(ipc::Traffic& traffic, ByteView frame) {
    ++traffic.frames;
    traffic.bytes += frame.size();
  }

  void open_page() {
    const auto counter = platform_.host_counter();
    if (page_ || !counter || platform_.now() < page_retry_at_) return;
    page_retry_at_ = platform_.now() + kPageRetry;
    try {
      const Outlook first = device_.outlook(platform_.now());
      page_.emplace(folder_, *counter, first);
      published_turn_ = first.base + std::max<Nanos>(first.turn, 0);
      page_trouble_.clear();
    } catch (const std::system_error& error) {
      if (std::exchange(page_trouble_, error.code()) != error.code())
        spdlog::warn("{}, so clients must ask the time over the socket", error.what());
    }
  }

  /// A turn of the clock takes effect only once it is published, wherever the daemon is stopped. So the old
  /// outlook is first made to end at the turn, and the turn stands only if it is still ahead after that.
  void publish(ipc::PageWriter& page) {
    Counter turn = device_.defer_turn(published_turn_, platform_.now());
    // Made first, as clients have no time if the daemon is held up between the end and the new outlook.
    std::optional<Outlook> outlook = device_.outlook(platform_.now());
    constexpr int kMostRemakes = 3;
    for (int remakes = 0; remakes < kMostRemakes && turn != published_turn_; ++remakes) {
      const Counter deferred = device_.defer_turn(published_turn_, platform_.now());
      if (std::exchange(turn, deferred) == deferred) break;
      outlook = device_.outlook(platform_.now());
    }
    for (Counter end = published_turn_; turn != end;) {
      page.end_at(end = turn);
      turn = device_.defer_turn(published_turn_, platform_.now());
      if (turn != end) outlook.reset();
    }
    published_turn_ = turn;
    page.publish(*platform_.host_counter(), outlook ? *outlook : device_.outlook(platform_.now()));
  }

  void on_signal() {
    if (std::exchange(signalled_, true)) stop();
    platform_.on_stop_signal();
    device_.begin_stop(platform_.now());
    if (!stopping_ && !device_.may_stop(platform_.now()))
      spdlog::info("handing over its place in the datum before it stops; a second signal stops it at once");
  }

  void on_timer() {
    if (platform_.next_wake() <= host_now()) platform_.on_wake();
    device_due_.reset();
    if (device_wake_ != HostTime::never()) run_timer();
  }

  void run_timer() override {
    const Counter now = platform_.now();
    if (device_.next_timer() > now) return;
    platform_.on_call();
    const CalendarReading calendar = platform_.calendar_at(now);
    device_.on_calendar(calendar.time, now, calendar.lag);
    device_.on_timer(now);
    transmit();
    outlook_changed_ = true;
    if (status_.disk_error.empty() || now - last_disk_error_ > kDiskErrorMemory)
      status_.disk_error = disk_state_;
    note_status(now);
    desk_.keep_reading(now);
    desk_.note_awake(now);
    desk_.check_hearsay();
    open_page();
    look_at_disk(now);
  }

  /// A disk that would refuse the next stamp is failing, however long ago it last refused one.
  void look_at_disk(Counter now) {
    if (now < next_disk_look_) return;
    next_disk_look_ = Counter::never();
    disk_.run([this, folder = folder_] {
      std::error_code missing;
      const auto written = std::filesystem::last_write_time(folder / kRosterFile, missing);
      from_disk_.post([this, written, room = room_in(folder)] {
        if (last_reading_) return;
        next_disk_look_ = platform_.now() + kDiskLookPeriod;
        const bool read_only = room && room->read_only;
        const bool full = room && room->bytes < kLeastRoom;
        disk_state_ = read_only ? "the disk is read-only" : "";
        if (full) disk_state_ = "the disk is full";
        device_.set_disk_unwritable(!disk_state_.empty());
        if (std::exchange(roster_written_, written).value_or(written) != written) roster_saver_.doubt();
        desk_.keep_listening();
      });
    });
  }

  void on_disk(std::vector<DiskResult>& results) {
    const Counter now = last_reading_ ? *last_reading_ : platform_.now();
    for (DiskResult& result : results) {
      if (result.token == kOwnerToken) {
        require_own(result);
        continue;
      }
      if (desk_.finish(result)) continue;
      writes_out_.erase(result.token);
      platform_.on_disk_result(result);
      if (!result.error.empty()) {
        ++status_.counters.disk_errors;
        last_disk_error_ = now;
        if (std::exchange(status_.disk_error, result.error) != result.error)
          spdlog::error("{}", result.error);
      }
      device_.on_disk(std::move(result), now);
      desk_.keep_reading(now);
    }
    outlook_changed_ = true;
  }

  /// Another device's records would pass for damaged ones of this mine's. It is asked before anything else.
  void require_own(const DiskResult& result) const {
    const auto owner =
        result.rows.empty() || result.rows[0].empty() ? std::nullopt : decode_owner(result.rows[0][0].value);
    if (!owner) return;
    const bool same_mine = owner->authority.value_or(roster().authority()) == roster().authority();
    const auto was_its_number = [&](const KeyTerm& term) { return term.heir == status_.device; };
    // Its roster may lack the merge that gave it the number in the store.
    const bool has_its_key = owner->key && roster().holder(*owner->key) == status_.device;
    if (same_mine && (owner->device == status_.device || has_its_key ||
                      std::ranges::any_of(roster().keys(owner->device), was_its_number)))
      return;
    throw BadInput(
        fmt::format("the store in {} is that of device {}{}: collect its records, then move "
                    "store.db, store.db-journal and newest-row away",
                    folder_.string(), owner->device, same_mine ? "" : " of another mine"));
  }

  void submit_to_disk() {
    std::vector<DiskRequest> requests = std::exchange(device_.output().disk, {});
    if (requests.empty()) return;
    status_.counters.disk_requests += requests.size();
    for (DiskRequest& request : requests) {
      if (writes(request)) writes_out_.insert(request.token);
      platform_.on_disk_request(request);
    }
    disk_.submit(std::move(requests), platform_.disk_full());
  }

  /// The device lets out one write at a time, so it must hear of each before the next.
  void write_everything(Counter now) {
    last_reading_ = now;
    device_.flush(now);
    for (const HostTime end = host_now() + kLongestFlush; host_now() < end; from_disk_.run()) {
      platform_.pace(device_.output(), true);
      submit_to_disk();
      if (writes_out_.empty()) return;
      pollfd results{.fd = from_disk_.fd(), .events = POLLIN};
      poll(&results, 1, 100);
    }
  }

  /// Returns when to try again, as they wait for a turn of the clock that is yet to come.
  HostTime give_assurances() {
    if (!desk_.owes_assurances()) return HostTime::never();
    if (const Counter now = platform_.now(); page_) {
      const Counter turn = device_.defer_turn(published_turn_, now);
      if (turn > now && turn - now <= kTurnDelay) return platform_.host_time(turn);
    }
    // The clock may be turned, even for one that is then refused.
    outlook_changed_ = true;
    desk_.give_assurances([this](std::span<const Outlook> assured) {
      if (page_trouble_) throw std::system_error(page_trouble_, "the daemon has no shared page");
      if (!page_) return;
      page_->assure(assured);
      publish(*page_);
    });
    return HostTime::never();
  }

  /// Does all that the device has asked for, and sets the timer.
  void settle() {
    desk_.resume();
    desk_.post_alarms();
    roster_news_.gather(desk_.courier());
    DeviceOutput& output = device_.output();
    if (const auto boot = std::exchange(output.restarted, std::nullopt)) {
      spdlog::warn("era {} begins: restarted as boot {}", device_.roster()->era().number, to_hex(*boot));
      status_.device = device_.number();
      platform_.on_restart(*boot);
      outlook_changed_ = true;
    }
    transmit();
    platform_.pace(output, stopping_);
    for (ArchiveBatch& batch : std::exchange(output.archive, {})) platform_.archive(std::move(batch));
    for (const CableMessage& message : std::exchange(output.cable, {})) platform_.send_cable(message);
    submit_to_disk();
    const HostTime assures_at = give_assurances();
    if (page_ && std::exchange(outlook_changed_, false)) publish(*page_);
    for (StampResult& result : std::exchange(output.stamps, {})) desk_.finish(std::move(result));
    for (Accusation& accusation : std::exchange(output.accusations, {})) note_flag(std::move(accusation));
    desk_.list_newcomers();
    desk_.flush();
    roster_saver_.check();

    if (const Counter due = device_.next_timer(); device_due_ != due) {
      device_due_ = due;
      device_wake_ = due == Counter::never() ? HostTime::never() : platform_.host_time(due);
    }
    platform_.before_sleep();
    loop_.set_timer(std::min({device_wake_, platform_.next_wake(), assures_at}));
  }

  void note_flag(Accusation accusation) {
    platform_.on_accusation(accusation);
    spdlog::warn("{} is {} as {}", describe_device(roster(), accusation.accused),
                 accusation.cleared ? "no longer flagged" : "flagged", name(accusation.verdict));
    status_.counters.flags_raised += accusation.cleared ? 0 : 1;
    if (status_.flags.size() == kFlagsKept) status_.flags.erase(status_.flags.begin());
    status_.flags.push_back(std::move(accusation));
  }

  void note_status(Counter now) {
    if (now < next_status_note_ || !spdlog::should_log(spdlog::level::warn)) return;
    next_status_note_ = now + 3 * kSecond;
    const ipc::Report report = desk_.report();
    record_watch_.note(report.log, *device_.roster(), now);
    const Answer& answer = report.keeper.answer;
    if (std::exchange(noted_reason_, answer.reason) == answer.reason) return;
    spdlog::info("{}{}{}", name(answer.status), answer.reason == Reason::none ? "" : ": ",
                 answer.reason == Reason::none ? "" : describe(answer.reason));
  }

  std::filesystem::path folder_;
  Platform& platform_;
  ipc::Report status_;
  EventLoop loop_;
  Device device_;
  Mailbox from_disk_;
  DiskThread disk_;
  std::set<std::uint64_t> writes_out_;
  std::optional<Counter> last_reading_;  ///< Once it is stopping.
  RosterNews roster_news_;
  FrontDesk desk_;
  RosterSaver roster_saver_;
  RecordWatch record_watch_;
  std::optional<ipc::PageWriter> page_;
  std::error_code page_trouble_;
  Counter page_retry_at_;
  Counter published_turn_;
  std::map<int, DescriptorWatch> watches_;
  std::optional<Counter> device_due_;  ///< The reading that `device_wake_` was worked out for.
  HostTime device_wake_;
  std::string disk_state_;  ///< Why it would refuse a stamp, or empty.
  Counter last_disk_error_{-kDiskErrorMemory};
  Counter next_disk_look_;
  std::optional<std::filesystem::file_time_type> roster_written_;
  Counter next_status_note_;
  Reason noted_reason_ = Reason::starting;
  bool outlook_changed_ = false;
  bool signalled_ = false;
  bool stopping_ = false;
};

}  // namespace

void serve(const std::filesystem::path& folder, Platform& platform) {
  const Descriptor lock = lock_folder(folder, Hold::exclusive);
  const DeviceFiles files = load_device(folder, platform.scheme());
  SignalWitness signals;
  try {
    Daemon(
        folder,
        {files.device, random_word(), files.key, files.roster, platform.on_battery(), platform.work_done_at(),
         platform.start_clocks(files.roster->rules()), take_unstarted_mark(folder)},
        files.next_key, platform)
        .run();
  } catch (const CounterBroken&) {
    // One that has been told to stop must not start again.
    if (!signals.take()) throw;
  }
}

}  // namespace meshtime
