#include "host/provision/keys.h"

#include <fmt/core.h>
#include <sodium.h>

#include "common/base/codec.h"
#include "common/base/error.h"
#include "host/os/files.h"
#include "host/provision/sheet.h"

namespace meshtime {
namespace {

constexpr std::string_view kLabel = "meshtime-private-key-1 ";
constexpr std::size_t kDigits = 64;
constexpr std::size_t kMaxKeyFileBytes = 256;

}  // namespace

KeyPair generate_key() {
  const Scheme& scheme = ed25519();
  std::array<std::uint8_t, 32> seed{};
  randombytes_buf(seed.data(), seed.size());
  return scheme.key_from_seed(seed);
}

void write_key(const std::filesystem::path& file, const KeyPair& key) {
  publish_file(file, bytes_of(fmt::format("{}{}\n", kLabel, to_hex(key.seed))), Publish::new_secret);
}

KeyPair read_key(const std::filesystem::path& file) {
  using std::filesystem::perms;
  const MappedFile mapped = map_file(file, kMaxKeyFileBytes);
  if ((status(file).permissions() & (perms::group_all | perms::others_all)) != perms::none) {
    throw BadInput(fmt::format("{0} is open to other users: run `chmod 600 {0}`", file.string()));
  }
  const std::string text(mapped.bytes.begin(), mapped.bytes.end());
  const auto seed = text.starts_with(kLabel) ? from_hex(text.substr(kLabel.size(), kDigits)) : std::nullopt;
  if (!seed || seed->size() != kDigits / 2) {
    throw BadInput(fmt::format("{} is not a meshtime private key", file.string()));
  }
  return ed25519().key_from_seed(Reader(*seed).array<kDigits / 2>());
}

bool is_public_key(const PublicKey& key) { return crypto_core_ed25519_is_valid_point(key.data()) == 1; }

PublicKey parse_public_key(std::string_view text) {
  text = trimmed(text);
  if (text.starts_with(kLabel)) throw BadInput("that is a private key, which must stay on its device");
  if (text.size() != kDigits) {
    throw BadInput(fmt::format("a public key has {} hexadecimal digits, not {}", kDigits, text.size()));
  }
  const auto bytes = from_hex(text);
  if (!bytes) throw BadInput("a public key has only the digits 0-9 and a-f");
  const auto key = Reader(*bytes).array<sizeof(PublicKey)>();
  if (!is_public_key(key)) {
    throw BadInput(fmt::format("{} is not a possible public key: look for a mistyped digit", text));
  }
  return key;
}

}  // namespace meshtime
