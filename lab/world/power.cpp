#include "lab/world/power.h"

#include <algorithm>
#include <utility>

namespace meshtime::lab {
namespace {

constexpr std::size_t kLeastHashed = 64;

/// What this thread has asked of metered schemes. `hashed_bytes` wraps: it is what to add to `sha256_work`.
Work& scheme_work() {
  thread_local Work work;
  return work;
}

Work thread_work() {
  Work work = scheme_work();
  work.hashed_bytes += sha256_work();
  return work;
}

/// Counts `price` for `use`, in place of any hashing that happens inside it.
template <class Use>
auto metered(const Work& price, Use use) {
  const std::uint64_t before = sha256_work();
  auto result = use();
  Work& work = scheme_work();
  work += price;
  work.hashed_bytes -= sha256_work() - before;
  return result;
}

Work hashing(ByteView bytes) { return {.hashed_bytes = std::max(bytes.size(), kLeastHashed)}; }

}  // namespace

bool on_battery(const Scenario& scenario, DeviceNumber device) {
  const bool fed =
      scenario.anchor && std::binary_search(scenario.anchor->fed.begin(), scenario.anchor->fed.end(), device);
  return scenario.power && !fed && !scenario.is_gateway(device);
}

Work& Work::operator+=(const Work& more) {
  for (const auto part : kWorkParts) this->*part += more.*part;
  return *this;
}

KeyPair MeteredScheme::key_from_seed(const std::array<std::uint8_t, 32>& seed) const {
  return metered({.signatures = 1}, [&] { return inner_.key_from_seed(seed); });
}

Signature MeteredScheme::sign(const KeyPair& key, ByteView message) const {
  return metered({.signatures = 1}, [&] { return inner_.sign(key, message); });
}

bool MeteredScheme::verify(const PublicKey& key, ByteView message, const Signature& signature) const {
  return metered({.checks = 1}, [&] { return inner_.verify(key, message, signature); });
}

Digest MeteredScheme::digest(ByteView bytes) const {
  return metered(hashing(bytes), [&] { return inner_.digest(bytes); });
}

std::optional<SharedKey> MeteredScheme::agree(const KeyPair& own, const PublicKey& theirs) const {
  return metered({.checks = 1}, [&] { return inner_.agree(own, theirs); });
}

std::uint64_t MeteredScheme::mac(const SharedKey& key, ByteView message) const {
  return metered(hashing(message), [&] { return inner_.mac(key, message); });
}

CryptoMeter::CryptoMeter() : last_(thread_work()) {}

Work CryptoMeter::take() {
  const Work before = std::exchange(last_, thread_work());
  return {.signatures = last_.signatures - before.signatures,
          .checks = last_.checks - before.checks,
          .hashed_bytes = last_.hashed_bytes - before.hashed_bytes};
}

Work opening_of(const Roster& roster) {
  Work work{.checks = 1};
  for (std::uint32_t version = 1; version <= roster.version(); ++version)
    work += hashing(roster.section(version));
  return work;
}

Work writing_of(const DiskRequest& request) {
  Work work;
  for (const Row& row : request.puts) work.flash_bytes += row.key.size() + row.value.size();
  for (const Bytes& key : request.erases) work.flash_bytes += key.size();
  return work;
}

Currents currents_of(const Work& work, Nanos running, const PowerSettings& power) {
  // The share of the time that `count` things take, at `each_ns` apiece.
  const auto share = [&](std::uint64_t count, double each_ns) {
    return static_cast<double>(count) * each_ns / static_cast<double>(running);
  };
  const double calls = share(work.calls, power.call_us * 1e3);
  const double cryptography = share(work.signatures, power.sign_ms * 1e6) +
                              share(work.checks, power.verify_ms * 1e6) +
                              share(work.hashed_bytes, power.hash_us_per_byte * 1e3);
  const double sending = share(work.sending_ns, 1);
  return {.listening = std::max(0.0, share(work.radio_on_ns, 1) - sending) * power.listen_ma,
          .sending = sending * power.send_ma,
          .cryptography = cryptography * power.cpu_ma,
          .calls = calls * power.cpu_ma,
          .flash = share(work.flash_bytes, power.flash_uc_per_byte * 1e6),  // 1 uC is 1 mA for 1 ms.
          .base = power.base_ma,
          .busy_share = calls + cryptography};
}

}  // namespace meshtime::lab
