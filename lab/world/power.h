// What a battery device spends: the work that its code does, counted as it happens, and the price of it.
#pragma once

#include <cstdint>

#include "common/base/disk.h"
#include "common/crypto/crypto.h"
#include "lab/world/scenario.h"

namespace meshtime::lab {

/// With `[power]`, all but anchors and gateways.
bool on_battery(const Scenario& scenario, DeviceNumber device);

/// Trivially copyable, so that processes can share it.
struct Work {
  std::uint64_t calls = 0;
  std::uint64_t signatures = 0;
  std::uint64_t checks = 0;  ///< Of signatures, and key agreements.
  std::uint64_t hashed_bytes = 0;
  std::uint64_t flash_bytes = 0;
  std::uint64_t radio_on_ns = 0;  ///< Waking and sending included.
  std::uint64_t sending_ns = 0;

  Work& operator+=(const Work& more);
};

inline constexpr std::array kWorkParts{&Work::calls,        &Work::signatures,  &Work::checks,
                                       &Work::hashed_bytes, &Work::flash_bytes, &Work::radio_on_ns,
                                       &Work::sending_ns};

/// Counts every use, in front of whatever `inner` remembers or does more cheaply.
class MeteredScheme final : public Scheme {
 public:
  explicit MeteredScheme(const Scheme& inner) : inner_(inner) {}

  [[nodiscard]] KeyPair key_from_seed(const std::array<std::uint8_t, 32>& seed) const override;
  [[nodiscard]] Signature sign(const KeyPair& key, ByteView message) const override;
  [[nodiscard]] bool verify(const PublicKey& key, ByteView message,
                            const Signature& signature) const override;
  [[nodiscard]] Digest digest(ByteView bytes) const override;
  [[nodiscard]] std::optional<SharedKey> agree(const KeyPair& own, const PublicKey& theirs) const override;
  [[nodiscard]] std::uint64_t mac(const SharedKey& key, ByteView message) const override;

 private:
  const Scheme& inner_;
};

/// Follows what this thread asks of every `MeteredScheme` and of `sha256`.
class CryptoMeter {
 public:
  CryptoMeter();
  /// What has been asked since the last call.
  Work take();

 private:
  Work last_;
};

/// While it lives, this thread is inside one call of the device code. It adds the call to `work`, with its
/// cryptography.
class MeteredCall {
 public:
  explicit MeteredCall(Work& work) : work_(work) { ++work.calls; }
  ~MeteredCall() { work_ += meter_.take(); }
  MeteredCall(const MeteredCall&) = delete;
  MeteredCall& operator=(const MeteredCall&) = delete;

 private:
  Work& work_;
  CryptoMeter meter_;
};

/// What checking the roster costs at each start, although the lab opens it only once.
Work opening_of(const Roster& roster);
Work writing_of(const DiskRequest& request);

/// Mean currents, in mA.
struct Currents {
  double listening = 0;
  double sending = 0;
  double cryptography = 0;
  double calls = 0;
  double flash = 0;
  double base = 0;
  double busy_share = 0;  ///< Of the processor's time.
};

/// For `work` done in `running`, which must not be zero.
Currents currents_of(const Work& work, Nanos running, const PowerSettings& power);

}  // namespace meshtime::lab
