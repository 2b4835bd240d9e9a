#include "lab/run/child.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "lab/device/board.h"
#include "lab/run/mine_folder.h"

namespace meshtime::lab::processes {

pid_t spawn_device(const std::filesystem::path& folder, int board_fd, int news_fd) {
  const std::string log = folder / kLogFile;
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, board_fd, kBoardFd);
  posix_spawn_file_actions_adddup2(&files, news_fd, kNewsFd);
  posix_spawn_file_actions_addclosefrom_np(&files, kNewsFd + 1);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::array<std::string, 3> words = {"meshtime-lab", "device", folder};
  const std::array<char*, 4> arguments = {words[0].data(), words[1].data(), words[2].data(), nullptr};
  pid_t process = 0;
  // This name stays the running program even if its file is replaced.
  const int error = posix_spawn(&process, "/proc/self/exe", &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  errno = error;
  if (error != 0) throw_errno("cannot start the device in " + folder.string());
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
