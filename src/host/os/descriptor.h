// An owned file descriptor, and errors from the system.
#pragma once

#include <string>
#include <utility>

namespace meshtime {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int fd) : fd_(fd) {}
  ~Descriptor();
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;

  [[nodiscard]] int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

/// Throws std::system_error for `errno`. `action` reads like "cannot open FILE".
[[noreturn]] void throw_errno(const std::string& action);
/// What `errno` means, for a message.
std::string errno_text();

}  // namespace meshtime
