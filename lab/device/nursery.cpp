#include "lab/device/nursery.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstring>

#include "lab/device/board.h"

namespace meshtime::lab::processes {
namespace {

void reply(pid_t result) { send(kNurseryFd, &result, sizeof result, MSG_NOSIGNAL); }

/// The last of the program's three words was left long enough for any folder.
void show_in_ps(const std::string& folder) {
  char* word = program_invocation_name;
  for (int skipped = 0; skipped < 2; ++skipped) word += std::strlen(word) + 1;
  std::strncpy(word, folder.c_str(), std::strlen(word));
}

void settle_in(const std::filesystem::path& folder) {
  close(kNurseryFd);
  setpgid(0, 0);
  const Descriptor log(open((folder / kLogFile).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) throw_errno("cannot write the log in " + folder.string());
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
  show_in_ps(folder);
}

/// Forks twice, so that the conductor adopts the second child. True in that one, once it has been adopted.
bool fork_orphan() {
  const pid_t between = fork();
  if (between < 0) reply(-errno);
  if (between > 0) waitpid(between, nullptr, 0);
  if (between != 0) return false;
  const pid_t parent = getpid();
  if (const pid_t device = fork(); device != 0) {
    reply(device < 0 ? -errno : device);
    _exit(0);
  }
  while (getppid() == parent) usleep(200);
  return true;
}

}  // namespace

std::optional<std::filesystem::path> fork_devices() {
  for (std::string folder(PATH_MAX, 0);;) {
    const ssize_t size = recv(kNurseryFd, folder.data(), folder.size(), 0);
    if (size <= 0) return std::nullopt;
    if (!fork_orphan()) continue;
    folder.resize(static_cast<std::size_t>(size));
    settle_in(folder);
    return folder;
  }
}

}  // namespace meshtime::lab::processes
