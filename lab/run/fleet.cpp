#include "lab/run/fleet.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstring>
#include <fstream>

#include "common/base/error.h"
#include "lab/world/cast.h"

namespace meshtime::lab::processes {
namespace {

constexpr int kStartsAtOnce = 4;
constexpr int kNewsPipeBytes = 1 << 20;

/// A process that is told to stop exits with 0, or dies of the signal.
bool is_crash(int status) {
  if (WIFEXITED(status)) return WEXITSTATUS(status) != 0;
  const int signal = WTERMSIG(status);
  return signal != SIGKILL && signal != SIGTERM && signal != SIGINT && signal != SIGHUP;
}

std::string describe_end(int status) {
  if (WIFEXITED(status)) return fmt::format("exit code {}", WEXITSTATUS(status));
  return fmt::format("signal {}", WTERMSIG(status));
}

}  // namespace

Fleet::Fleet(const Scenario& scenario, const Board& board, const MineFolder& folder, Logbook& logbook,
             std::span<const DeviceNumber> devices)
    : board_(&board),
      folder_(&folder),
      logbook_(&logbook),
      inherited_board_(above_inherited(board.fd())),
      due_(devices.begin(), devices.end()) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  news_ = Descriptor(ends[0]);
  inherited_news_ = above_inherited(Descriptor(ends[1]).get());
  fcntl(news_.get(), F_SETFL, O_NONBLOCK);
  // A device waits while the pipe is full, and in a burst thousands tell of their writes at once.
  fcntl(news_.get(), F_SETPIPE_SZ, kNewsPipeBytes);
  for (const DeviceNumber device : devices) {
    members_[device] = {.switch_on = switch_on_time(scenario, device), .cost = {.device = device}};
  }
}

Fleet::~Fleet() {
  for (const auto& [process, device] : processes_) kill(process, SIGKILL);
  for (const auto& [process, device] : processes_) {
    waitpid(process, nullptr, 0);
    std::error_code ignored;
    std::filesystem::remove(folder_->of(device) / kPidFile, ignored);
  }
}

Fleet::Member* Fleet::find(DeviceNumber device) {
  const auto found = members_.find(device);
  return found == members_.end() ? nullptr : &found->second;
}

pid_t Fleet::spawn(DeviceNumber device) {
  if (const auto process = nursery_ ? nursery_->spawn(folder_->of(device)) : std::nullopt) return *process;
  const std::size_t longest = folder_->of(members_.rbegin()->first).native().size();
  Nursery& fresh = nursery_.emplace(inherited_board_.get(), inherited_news_.get(), longest);
  if (const auto process = fresh.spawn(folder_->of(device))) return *process;
  throw BadInput("the process that starts the devices has died");
}

bool Fleet::start_some() {
  for (int left = kStartsAtOnce; left > 0 && !due_.empty(); --left) {
    const DeviceNumber device = due_.front();
    due_.pop_front();
    Member& member = members_.at(device);
    if (member.pid != 0 || member.offs > 0 || member.lost || member.stopping) continue;
    if (!std::filesystem::is_directory(folder_->of(device))) {
      member.lost = true;
      logbook_->add(entry::Lost{board_->now(), device, false, "its folder is gone"});
      continue;
    }
    member.pid = spawn(device);
    processes_[member.pid] = device;
    member.metered_cpu = 0;
    member.metered_at = metering_ ? board_->now() : 0;
    std::ofstream(folder_->of(device) / kPidFile) << member.pid << '\n';
  }
  return !due_.empty();
}

std::vector<News> Fleet::take_news() {
  std::vector<News> all(256);
  const ssize_t bytes = read(news_.get(), all.data(), all.size() * sizeof(News));
  all.resize(bytes > 0 ? static_cast<std::size_t>(bytes) / sizeof(News) : 0);
  std::erase_if(all, [this](const News& news) {
    const Member& member = members_.at(news.device);
    if (news.kind == News::Kind::custody) return false;  // A write outlasts its process.
    return member.pid != news.pid || (member.dying && news.kind == News::Kind::listening);
  });
  for (const News& news : all) {
    if (news.kind == News::Kind::loaded) ++loaded_;
    if (news.kind != News::Kind::listening) continue;
    Member& member = members_.at(news.device);
    member.listening = true;
    if (member.freezes > 0) kill(member.pid, SIGSTOP);
  }
  return all;
}

std::vector<DeviceNumber> Fleet::reap() {
  std::vector<DeviceNumber> gone;
  int status = 0;
  for (pid_t process = 0; (process = waitpid(-1, &status, WNOHANG | WUNTRACED)) > 0;) {
    const auto found = processes_.find(process);
    if (found == processes_.end()) continue;
    const DeviceNumber device = found->second;
    board_->promise(device).quiet_until = Promise::kAbsent;
    if (WIFSTOPPED(status)) continue;
    processes_.erase(found);
    gone.push_back(device);
    ended(device, status);
  }
  return gone;
}

void Fleet::ended(DeviceNumber device, int status) {
  Member& member = members_.at(device);
  member.pid = 0;
  member.listening = false;
  if (Route& route = board_->route(device); !route.fixed) route.port = 0;
  std::filesystem::remove(folder_->of(device) / kPidFile);
  if (!(std::exchange(member.dying, false) || member.stopping) || is_crash(status)) {
    member.lost = true;
    member.crashed = is_crash(status);
    logbook_->add(entry::Lost{board_->now(), device, member.crashed, describe_end(status)});
    if (member.crashed) {
      fmt::print(stderr, "device {} crashed with {}: see {}\n", device, describe_end(status),
                 (folder_->of(device) / kLogFile).string());
    }
  }
  settle(device);
}

void Fleet::settle(DeviceNumber device) {
  Member& member = members_.at(device);
  if (member.pid != 0) return;
  for (const auto& [number, event] : std::exchange(member.kills, {})) folder_->strike(device, number, event);
  if (member.offs == 0 && !member.lost) due_.push_back(device);
}

void Fleet::take_start_requests() {
  for (auto& [device, member] : members_) {
    std::error_code ignored;
    if (!member.lost || !std::filesystem::remove(folder_->of(device) / kStartFile, ignored)) continue;
    member.lost = member.crashed = false;
    logbook_->add(entry::Back{board_->now(), device});
    settle(device);
  }
}

void Fleet::power_off(DeviceNumber device, std::uint32_t kill, const Happening& event) {
  Member* member = find(device);
  if (member == nullptr) return;
  ++member->offs;
  member->stopping = false;
  member->kills.emplace_back(kill, event);
  if (member->pid != 0) {
    meter(*member);
    member->dying = true;
    ::kill(member->pid, SIGKILL);
  }
  settle(device);
}

void Fleet::power_on(DeviceNumber device) {
  Member* member = find(device);
  if (member != nullptr && --member->offs == 0) settle(device);
}

bool Fleet::stop_cleanly(DeviceNumber device) {
  Member& member = members_.at(device);
  if (!std::exchange(member.stopping, true) && member.pid != 0) {
    meter(member);
    kill(member.pid, SIGTERM);
  }
  return member.pid == 0;
}

void Fleet::freeze(DeviceNumber device) {
  Member* member = find(device);
  if (member != nullptr && ++member->freezes == 1 && member->listening) kill(member->pid, SIGSTOP);
}

void Fleet::thaw(DeviceNumber device) {
  Member* member = find(device);
  if (member != nullptr && --member->freezes == 0 && member->listening) kill(member->pid, SIGCONT);
}

void Fleet::keep_old_disk(DeviceNumber device, std::uint32_t kill) {
  const Member* member = find(device);
  if (member == nullptr) return;
  freeze(device);
  siginfo_t change{};
  if (member->listening) waitid(P_PID, static_cast<id_t>(member->pid), &change, WSTOPPED | WEXITED | WNOWAIT);
  folder_->keep_old_disk(device, kill);
  thaw(device);
}

bool Fleet::running(DeviceNumber device, Nanos at) const {
  const auto found = members_.find(device);
  if (found == members_.end()) return false;
  const Member& member = found->second;
  if (member.stopping && member.pid == 0) return false;
  return at >= member.switch_on && member.offs == 0 && (!member.lost || member.crashed);
}

void Fleet::meter(Member& member) {
  if (member.pid == 0 || member.dying) return;
  const Nanos cpu = std::max(cpu_time(member.pid), member.metered_cpu);
  const Nanos now = board_->now();
  if (metering_) {
    member.cost.cpu += cpu - member.metered_cpu;
    member.cost.span += now - member.metered_at;
  }
  member.metered_cpu = cpu;
  member.metered_at = now;
}

void Fleet::start_metering() {
  if (metering_) return;
  for (auto& [device, member] : members_) meter(member);
  metering_ = true;
}

void Fleet::log_costs() {
  for (auto& [device, member] : members_) meter(member);
  for (auto& [device, member] : members_) {
    if (member.pid == 0 || member.cost.span <= 0) continue;
    member.cost.private_bytes = private_memory(member.pid);
    logbook_->add(member.cost);
  }
}

void Fleet::stop(int signal, Nanos patience) {
  for (auto& [device, member] : members_) {
    ++member.offs;
    if (member.pid == 0) continue;
    member.dying = true;
    kill(member.pid, signal);
    kill(member.pid, SIGINT);  // A second signal: there is nobody left to hand over to.
    kill(member.pid, SIGCONT);
  }
  const HostTime deadline = host_now() + patience;
  for (reap(); !processes_.empty(); reap()) {
    if (host_now() > deadline) {
      for (const auto& [process, device] : processes_) kill(process, SIGKILL);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

}  // namespace meshtime::lab::processes
