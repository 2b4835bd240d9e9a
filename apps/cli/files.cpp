#include "files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sodium.h>
#include <unistd.h>

#include "common/base/error.h"
#include "host/os/descriptor.h"
#include "host/os/files.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void refuse(const char* action, const std::string& file, const std::string& cause) {
  throw BadInput(fmt::format("cannot {} {}: {}", action, file, cause));
}

}  // namespace

Digest digest_file(const std::string& file) {
  const Descriptor input(file == "-" ? dup(STDIN_FILENO) : open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!input) refuse("read", file, errno_text());
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  std::array<std::uint8_t, 65'536> block;
  while (const ssize_t size = read(input.get(), block.data(), block.size())) {
    if (size < 0) refuse("read", file, errno_text());
    crypto_hash_sha256_update(&state, block.data(), static_cast<std::size_t>(size));
  }
  Digest digest{};
  crypto_hash_sha256_final(&state, digest.data());
  return digest;
}

Destination::Destination(const fs::path& file) {
  if (!file.has_filename()) throw BadInput(fmt::format("'{}' is not a file's name", file.string()));
  std::error_code error;
  if (fs::exists(file, error) && !fs::is_regular_file(file, error))
    refuse("write", file, "it is not a regular file");
  path_ = fs::weakly_canonical(fs::absolute(file), error);
  if (error) refuse("write", file, error.message());
  if (access((path_.parent_path() / ".").c_str(), W_OK | X_OK) != 0) refuse("write", file, errno_text());
}

void Destination::write(ByteView bytes) const { publish_file(path_, bytes, Publish::replace); }

}  // namespace meshtime::cli
