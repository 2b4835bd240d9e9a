#include "host/linux/joining.h"

#include <sys/socket.h>

#include "common/base/text.h"
#include "device/join/newcomer.h"
#include "host/daemon/event_loop.h"
#include "host/linux/disk_spool.h"
#include "host/linux/notify.h"
#include "host/linux/udp_radio.h"
#include "host/os/entropy.h"
#include "host/os/folder.h"
#include "host/provision/fingerprint.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"

namespace meshtime {
namespace {

constexpr MineRules kNetwork{.ratings = {.fixed_delay_ns = 0, .bit_rate = 0}};

/// A word for programs, and a sentence for people.
using State = std::pair<std::string, std::string>;

State state_of(const join::Progress& progress) {
  using enum join::Word::Says;
  if (progress.roster_bytes > 0)
    return {"fetching", fmt::format("It has been admitted, and has fetched {}% of the roster.",
                                    10 * (10 * progress.fetched / progress.roster_bytes))};
  if (progress.word == passed_on)
    return {"asked", "A neighbour has passed its request on. It starts by itself once it is admitted."};
  if (progress.word == no_gateway)
    return {"no_gateway", "Its neighbours have no way to a gateway. It can be admitted by its key."};
  if (progress.word == key_ended)
    return {"key_ended", "A neighbour says that its key has been retired or revoked. It needs a new folder."};
  if (progress.false_rosters > 0)
    return {"false_roster",
            "A neighbour sent a roster that is not that authority's, or that --signer has never signed. It "
            "asks the others."};
  if (progress.word == other_mine)
    return {"other_mine", "The neighbours that have answered have another authority. Check that key."};
  return {"unheard", "No neighbour has answered yet."};
}

class Joiner final : public RadioPort {
 public:
  Joiner(const Config& config, const PublicKey& authority)
      : folder_(config.folder),
        authority_(authority),
        signer_(pinned_signer(folder_)),
        key_(read_key(folder_ / kKeyFile)),
        loop_([] {}, [this] { signalled_ = true; }),
        wall_(config.host_slew_ppb),
        radio_(config.radio, oscillator_, wall_),
        newcomer_({key_, authority, kNetwork, random_word(), &ed25519(), std::make_shared<DiskSpool>(folder_),
                   signer_},
                  now()),
        socket_(bind_local(folder_ / ipc::kJoiningSocketFile, SOCK_STREAM, 0660)) {
    listen(socket_.get(), SOMAXCONN);
    watch(socket_.get(), [this] { tell_client(); });
    radio_.attach(*this);
    notifier_.say_ready();
    spdlog::info("asking to join the mine of {}, with the fingerprint {}", to_hex(authority),
                 fingerprint_of(key_.public_key));
  }

  /// Returns once the folder has a roster or another authority, however it came by them.
  void run() {
    while (!signalled_) {
      newcomer_.on_timer(now());
      for (const OutgoingFrame& frame : std::exchange(newcomer_.output().frames, {})) radio_.send(frame);
      if (notifier_.next_wake() <= host_now()) notifier_.on_wake();
      if (next_look_ <= host_now() || (newcomer_.roster() && unsaved_.empty())) {
        look_round();
        if (!awaits_roster(folder_) || !is_still_pinned()) return;
      }
      const Nanos wait = std::min(newcomer_.next_timer(), now() + kSecond) - now();
      loop_.set_timer(std::min({host_now() + wait, next_look_, notifier_.next_wake()}));
      loop_.run_one();
    }
  }

  void on_frame(ByteView frame, Counter /*arrived*/, std::uint8_t /*channel*/) override {
    newcomer_.on_frame(frame, now());
  }
  void on_sent(std::uint32_t /*stamp_token*/, Counter /*sent*/, std::size_t /*frame_bytes*/) override {}
  void watch(int fd, std::function<void()> ready) override {
    watches_.try_emplace(fd, loop_, fd, std::move(ready));
  }
  void unwatch(int fd) override { watches_.erase(fd); }

 private:
  [[nodiscard]] bool is_still_pinned() const {
    return pinned_authority(folder_) == authority_ && pinned_signer(folder_) == signer_;
  }

  static Counter now() { return {host_now().ns}; }

  [[nodiscard]] State state() const {
    if (!unsaved_.empty()) return {"unsaved", "It cannot save the roster: " + unsaved_};
    State state = state_of(is_still_pinned() ? newcomer_.progress() : join::Progress{});
    ipc::Report report;
    if (state.first == "unheard") radio_.report(report);
    for (const std::string& warning : report.warnings) state.second += " Warning: " + warning + '.';
    return state;
  }

  void look_round() {
    next_look_ = host_now() + kSecond;
    radio_.tend_links();
    try {
      if (newcomer_.roster()) return update_folder(folder_, *newcomer_.roster());
    } catch (const std::runtime_error& error) {
      unsaved_ = error.what();
    }
    if (const State present = state(); std::exchange(logged_, present.first) != present.first)
      spdlog::info("{}", present.second);
  }

  void tell_client() const {
    const Descriptor client(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    const auto [word, sentence] = state();
    const std::string line = word + ' ' + sentence;
    send(client.get(), line.data(), line.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  }

  std::filesystem::path folder_;
  PublicKey authority_;
  std::optional<PublicKey> signer_;
  KeyPair key_;
  EventLoop loop_;
  Oscillator oscillator_;
  ForeignClock wall_;
  UdpRadio radio_;
  Notifier notifier_;
  join::Newcomer newcomer_;
  Descriptor socket_;
  std::map<int, DescriptorWatch> watches_;
  HostTime next_look_;
  std::string logged_;
  std::string unsaved_;
  bool signalled_ = false;
};

}  // namespace

bool join_mine(const Config& config) {
  const Descriptor lock = lock_folder(config.folder, Hold::exclusive);
  SignalWitness signals;
  bool signalled = false;
  while (!signalled && awaits_roster(config.folder)) {
    Joiner(config, pinned_authority(config.folder).value_or(PublicKey{})).run();
    signalled = signals.take();
  }
  std::error_code ignored;
  remove(config.folder / ipc::kJoiningSocketFile, ignored);
  return !signalled;
}

}  // namespace meshtime
