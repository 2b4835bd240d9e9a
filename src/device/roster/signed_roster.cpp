#include "device/roster/signed_roster.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/roster/history.h"

namespace meshtime {
namespace {

class SignedRoster final : public Roster {
 public:
  SignedRoster(std::shared_ptr<const RosterHistory> history, std::uint32_t version)
      : history_(std::move(history)),
        version_(version),
        state_(history_->at(version)),
        seats_(&history_->seats(state_.seating)) {}

  [[nodiscard]] const PublicKey& authority() const override { return history_->header().authority; }
  [[nodiscard]] const PublicKey& signer() const override { return state_.signer; }
  [[nodiscard]] const std::optional<PublicKey>& spare() const override { return state_.spare; }
  [[nodiscard]] std::uint32_t version() const override { return version_; }
  [[nodiscard]] const MineRules& rules() const override { return state_.rules; }
  [[nodiscard]] TrueTime sealed() const override { return history_->header().effective; }
  [[nodiscard]] Era era() const override { return state_.era; }
  [[nodiscard]] DeviceId size() const override { return state_.size; }
  [[nodiscard]] bool has_anchors() const override { return state_.has_anchors; }
  [[nodiscard]] std::span<const DeviceId> voters() const override { return seats_->voters; }
  [[nodiscard]] std::size_t faulty_voters() const override { return seats_->faulty; }
  [[nodiscard]] std::uint32_t seating() const override { return state_.seating; }
  [[nodiscard]] const Scheme& scheme() const override { return history_->scheme(); }
  [[nodiscard]] Digest head() const override { return state_.head; }

  [[nodiscard]] const Seats* seats(std::uint32_t seating) const override {
    return seating <= state_.seating ? &history_->seats(seating) : nullptr;
  }

  [[nodiscard]] std::optional<RosterEntry> entry(DeviceId device) const override {
    if (device >= size()) return std::nullopt;
    return history_->entry(device, version_);
  }

  [[nodiscard]] std::vector<Move> moves(DeviceId device) const override {
    return history_->moves(device, version_);
  }

  [[nodiscard]] bool verify(DeviceId device, ByteView message, const Signature& signature) const override {
    return signed_by(device, message, signature, false);
  }

  [[nodiscard]] bool verify_past(DeviceId device, ByteView message,
                                 const Signature& signature) const override {
    return signed_by(device, message, signature, true);
  }

  [[nodiscard]] std::vector<KeyTerm> keys(DeviceId device) const override {
    if (device >= size()) return {};
    return history_->keys(device, version_);
  }

  [[nodiscard]] RosterPtr at_version(std::uint32_t version) const override {
    return holds(version) ? std::make_shared<SignedRoster>(history_, version) : nullptr;
  }

  [[nodiscard]] ByteView section(std::uint32_t version) const override {
    return holds(version) ? history_->at(version).section : ByteView{};
  }

  [[nodiscard]] RosterPtr extended(ByteView updates) const override {
    if (version_ != history_->newest()) return open_roster(roster_bytes(*this), scheme())->extended(updates);
    const auto kept = std::make_shared<const Bytes>(updates.begin(), updates.end());
    const auto longer = std::make_shared<RosterHistory>(*history_);
    longer->append(*kept, kept);
    return std::make_shared<SignedRoster>(longer, longer->newest());
  }

 private:
  [[nodiscard]] bool holds(std::uint32_t version) const {
    return version >= history_->header().version && version <= version_;
  }

  [[nodiscard]] bool signed_by(DeviceId device, ByteView message, const Signature& signature,
                               bool past) const {
    if (device >= size()) return false;
    if (!history_->ever_changed(device)) {
      return scheme().verify(roster_format::entry_key(history_->entry_bytes(device)), message, signature);
    }
    const std::vector<KeyTerm> held = keys(device);
    return std::any_of(held.begin(), held.end(), [&](const KeyTerm& term) {
      return (past || !term.ended) && scheme().verify(term.key, message, signature);
    });
  }

  std::shared_ptr<const RosterHistory> history_;
  std::uint32_t version_;
  RosterHistory::Version state_;
  const Seats* seats_;
};

}  // namespace

RosterPtr open_roster(ByteView file, std::shared_ptr<const void> owner, const Scheme& scheme) {
  const auto history = std::make_shared<const RosterHistory>(file, std::move(owner), scheme);
  return std::make_shared<SignedRoster>(history, history->newest());
}

RosterPtr open_roster(Bytes file, const Scheme& scheme) {
  const auto kept = std::make_shared<const Bytes>(std::move(file));
  return open_roster(*kept, kept, scheme);
}

Bytes roster_bytes(const Roster& roster) {
  Writer out;
  for (std::uint32_t version = 0; version <= roster.version(); ++version) out.raw(roster.section(version));
  return out.take();
}

void require_authority(const Roster& roster, const PublicKey& authority) {
  if (roster.authority() == authority) return;
  throw NotProven(fmt::format("the roster is signed by the authority {}, not by {}",
                              to_hex(roster.authority()), to_hex(authority)));
}

std::string describe_device(const Roster& roster, DeviceId device) {
  const std::string name = printable(roster.entry(device).value_or(RosterEntry{}).name);
  return name.empty() ? fmt::format("device {}", device) : fmt::format("device {} ({})", device, name);
}

std::string printable(std::string text) {
  std::replace_if(
      text.begin(), text.end(), [](unsigned char letter) { return std::iscntrl(letter) != 0; }, '?');
  return text;
}

std::optional<DeviceId> find_device(const Roster& roster, const PublicKey& key) {
  for (DeviceId device = 0; device < roster.size(); ++device) {
    for (const KeyTerm& term : roster.keys(device)) {
      if (term.key == key) return device;
    }
  }
  return std::nullopt;
}

bool is_live(const Roster& roster, DeviceId device, const PublicKey& key) {
  const std::vector<KeyTerm> held = roster.keys(device);
  return std::any_of(held.begin(), held.end(),
                     [&](const KeyTerm& term) { return term.key == key && !term.ended; });
}

}  // namespace meshtime
