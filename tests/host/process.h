// Child processes that do not outlive their test.
#pragma once

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <string>
#include <vector>

#include "host/os/test_folder.h"

namespace meshtime {

class Process {
 public:
  explicit Process(std::vector<std::string> words) {
    words.insert(words.begin(), "/usr/bin/env");
    std::vector<char*> arguments(words.size() + 1);
    for (std::size_t i = 0; i < words.size(); ++i) arguments[i] = words[i].data();
    const Descriptor log(open((logs_.path / "log").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    pid_ = fork();
    if (pid_ < 0) throw_errno("cannot fork");
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
    execv(arguments[0], arguments.data());
    _exit(127);
  }
  ~Process() {
    signal(SIGCONT);
    signal(SIGTERM);
    signal(SIGINT);  // A second signal cuts a hand-over short.
    wait();
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  void signal(int number) const {
    if (pid_ > 0) kill(pid_, number);
  }
  /// The exit code, or -1 if a signal ended it.
  int wait() {
    if (pid_ > 0) waitpid(std::exchange(pid_, 0), &status_, 0);
    return WIFEXITED(status_) ? WEXITSTATUS(status_) : -1;
  }
  [[nodiscard]] std::string output() const { return logs_.read("log"); }

 private:
  TestFolder logs_;
  pid_t pid_ = 0;
  int status_ = 0;
};

}  // namespace meshtime
