#include "lab/run/child.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "lab/device/board.h"

namespace meshtime::lab::processes {

Descriptor above_inherited(int fd) {
  Descriptor copy(fcntl(fd, F_DUPFD_CLOEXEC, kNurseryFd + 1));
  if (!copy) throw_errno("cannot copy a descriptor");
  return copy;
}

Nursery::Nursery(int board_fd, int news_fd, std::size_t longest_folder) {
  std::array<int, 2> ends{};
  if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0 ||
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw_errno("cannot prepare to start devices");
  line_ = Descriptor(ends[0]);
  const Descriptor theirs = above_inherited(Descriptor(ends[1]).get());
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, board_fd, kBoardFd);
  posix_spawn_file_actions_adddup2(&files, news_fd, kNewsFd);
  posix_spawn_file_actions_adddup2(&files, theirs.get(), kNurseryFd);
  posix_spawn_file_actions_addclosefrom_np(&files, kNurseryFd + 1);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::array<std::string, 3> words = {"meshtime-lab", "device", std::string(longest_folder, ' ')};
  const std::array<char*, 4> arguments = {words[0].data(), words[1].data(), words[2].data(), nullptr};
  // This name stays the running program even if its file is replaced.
  const int error = posix_spawn(&process_, "/proc/self/exe", &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  errno = error;
  if (error != 0) throw_errno("cannot start the devices");
}

Nursery::~Nursery() {
  line_ = {};
  waitpid(process_, nullptr, 0);
}

std::optional<pid_t> Nursery::spawn(const std::filesystem::path& folder) {
  pid_t process = 0;
  if (send(line_.get(), folder.c_str(), folder.native().size(), MSG_NOSIGNAL) < 0 ||
      recv(line_.get(), &process, sizeof process, 0) != sizeof process) {
    return std::nullopt;
  }
  errno = -process;
  if (process < 0) throw_errno("cannot start the device in " + folder.string());
  return process;
}

Nanos cpu_time(pid_t process) {
  clockid_t clock = 0;
  return clock_getcpuclockid(process, &clock) == 0 ? read_clock(clock) : 0;
}

std::uint64_t private_memory(pid_t process) {
  std::ifstream words("/proc/" + std::to_string(process) + "/smaps_rollup");
  std::uint64_t total = 0;
  for (std::string word; words >> word;) {
    std::uint64_t kibibytes = 0;
    if (word == "Private_Clean:" || word == "Private_Dirty:" || word == "Swap:") words >> kibibytes;
    total += kibibytes * 1024;
  }
  return total;
}

}  // namespace meshtime::lab::processes
