#include "files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sodium.h>
#include <unistd.h>

#include <fstream>

#include "common/base/error.h"
#include "device/record/label.h"
#include "host/os/descriptor.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "host/store/store.h"
#include "inquiry/archive.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void refuse(const char* action, const std::string& file, const std::string& cause) {
  throw BadInput(fmt::format("cannot {} {}: {}", action, file, cause));
}

/// What a file is, by its first bytes; empty if it is nothing that needs guarding wherever it lies.
std::string_view evidence_in(const fs::path& file, Content content) {
  std::string start(32, '\0');
  std::ifstream(file, std::ios::binary).read(start.data(), std::ssize(start));
  if (start.starts_with("MTRF")) return "a roster";
  if (start.starts_with("meshtime-private-key")) return "a private key";
  if (start.starts_with("meshtime manifest")) return "an archive's manifest";
  if (start.starts_with("\x37\x7f\x06")) return "a store's write-ahead log";
  if (start.starts_with("\xD2\x84") && content != Content::record) return "a record";
  if (start.starts_with("meshtime note") && content != Content::record) return "a note";
  if (start.starts_with("meshtime receipts") && content != Content::record) return "a record's receipts";
  if (!start.starts_with("SQLite format 3")) return {};
  if (!inquiry::is_excerpt(file)) return "a store of records";
  return content == Content::excerpt ? "" : "an excerpt";
}

void read_blocks(const std::string& file, const std::function<void(ByteView)>& take) {
  const Descriptor input(file == "-" ? dup(STDIN_FILENO) : open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!input) refuse("read", file, errno_text());
  std::array<std::uint8_t, 65'536> block;
  while (const ssize_t size = read(input.get(), block.data(), block.size())) {
    if (size < 0) refuse("read", file, errno_text());
    take(ByteView(block).first(static_cast<std::size_t>(size)));
  }
}

}  // namespace

Digest digest_file(const std::string& file) {
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  read_blocks(file, [&](ByteView block) { crypto_hash_sha256_update(&state, block.data(), block.size()); });
  Digest digest{};
  crypto_hash_sha256_final(&state, digest.data());
  return digest;
}

Bytes data_in_file(const std::string& file) {
  Bytes data;
  read_blocks(file, [&](ByteView block) {
    if (data.size() + block.size() > kMaxDataBytes) refuse("carry", file, std::string(kTooMuchData));
    data.insert(data.end(), block.begin(), block.end());
  });
  return data;
}

Destination::Destination(const fs::path& file, Content content) {
  if (!file.has_filename()) throw BadInput(fmt::format("'{}' is not a file's name", file.string()));
  std::error_code error;
  // Another command may move the file aside at any moment, so no step relies on an earlier look at it.
  if (const fs::file_status found = fs::status(file, error); fs::exists(found) && !fs::is_regular_file(found))
    refuse("write", file, "it is not a regular file");
  const fs::path whole = fs::absolute(file);
  path_ = fs::is_symlink(whole, error) ? fs::weakly_canonical(whole, error)
                                       : fs::weakly_canonical(whole.parent_path(), error) / whole.filename();
  if (error) refuse("write", file, error.message());
  if (access((path_.parent_path() / ".").c_str(), W_OK | X_OK) != 0) refuse("write", file, errno_text());
  protect_evidence(content);
}

Destination::Destination(const Arguments& arguments, const std::string& parameter, Content content)
    : Destination(arguments.text(parameter), content) {
  std::error_code error;
  for (const auto& [name, values] : arguments.values()) {
    for (const std::string& value : values) {
      const bool output = name == "--csv" || name == "--html";
      const bool same = fs::equivalent(value, path_, error) ||
                        (output && fs::weakly_canonical(fs::absolute(value, error), error) == path_);
      if (same && name != parameter) refuse("write", path_, fmt::format("it is also given as {}", name));
    }
  }
}

void Destination::protect_evidence(Content content) const {
  std::error_code error;
  if (inquiry::Archive::owns(path_)) refuse("write", path_, "it is part of an archive");
  // By name too, as a damaged file may not look like what it is.
  const std::string name = path_.filename();
  const bool kept = name.starts_with(kStoreFile) || name.starts_with(kRosterFile) || name == kKeyFile;
  const fs::path folder = path_.parent_path();
  if (kept && (fs::exists(folder / kStoreFile, error) || fs::exists(folder / kKeyFile, error)))
    refuse("write", path_, "it is part of a device's folder");
  if (const std::string_view found = evidence_in(path_, content); !found.empty())
    refuse("write", path_, fmt::format("that would overwrite {}", found));
}

void Destination::write(ByteView bytes) const { publish_file(path_, bytes, Publish::replace); }

}  // namespace meshtime::cli
