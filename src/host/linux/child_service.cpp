#include "host/linux/child_service.h"

#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "host/os/briefing.h"

namespace meshtime {

void ChildService::start(Port& port) {
  start_soon(port);
  // Whoever has been answered by the daemon may expect this service too.
  constexpr int kPatienceMs = 5000;
  pollfd word{.fd = line_.get(), .events = POLLIN};
  if (child_ != 0 && poll(&word, 1, kPatienceMs) > 0) hear_child();
}

void ChildService::spawn() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw_errno("cannot make a socket");
  line_ = Descriptor(ends[0]);
  const Descriptor theirs(ends[1]);
  Words words = words_;
  words[0] = std::filesystem::read_symlink("/proc/self/exe").replace_filename(words[0]);
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  briefed_ = 0;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, theirs.get(), STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  const int error = posix_spawn(&child_, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return;
  child_ = 0;
  throw std::system_error(error, std::generic_category(), "cannot start " + words[0]);
}

void ChildService::stop() {
  if (child_ == 0) return;
  kill(child_, SIGKILL);
  // One that hangs on its disk outlives even that, and the device must go on without it.
  const pid_t child = std::exchange(child_, 0);
  for (const HostTime until = host_now() + kSecond;
       waitpid(child, nullptr, WNOHANG) == 0 && host_now() < until;)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

bool ChildService::owes_briefing() const {
  return told_ == Told::rosters && child_ != 0 && briefed_ != port_->known_rosters().edition() &&
         port_->has_caught_up();
}

HostTime ChildService::next_wake() const { return owes_briefing() ? HostTime{} : retry_at_; }

void ChildService::brief() {
  const KnownRosters& known = port_->known_rosters();
  briefed_ = known.edition();
  if (send_briefing(line_, known.encode())) return;
  // It must not go on by an older roster.
  port_->unwatch(line_.get());
  fail(words_[0] + " cannot be told of the roster, and will be started again");
}

void ChildService::on_wake() {
  if (child_ != 0) return brief();
  retry_at_ = HostTime::never();
  try {
    spawn();
  } catch (const std::system_error& error) {
    return fail(error.what());
  }
  port_->watch(line_.get(), [this] { hear_child(); });
}

/// It writes an empty line once it is serving, or else why it cannot.
void ChildService::hear_child() {
  std::string word(512, '\0');
  const ssize_t size = recv(line_.get(), word.data(), word.size(), MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return;
  word.resize(static_cast<std::size_t>(std::max<ssize_t>(size, 0)));
  if (word == "\n") {
    trouble_.listen();
    return trouble_.note("");
  }
  port_->unwatch(line_.get());
  fail(word.empty() ? words_[0] + " has ended, and will be started again" : word);
}

void ChildService::fail(std::string_view why) {
  stop();
  trouble_.note(why);
  retry_at_ = host_now() + kRetryPeriod;
}

}  // namespace meshtime
