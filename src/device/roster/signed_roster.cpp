#include "device/roster/signed_roster.h"

#include "device/roster/history.h"

namespace meshtime {
namespace {

class SignedRoster final : public Roster {
 public:
  SignedRoster(std::shared_ptr<const RosterHistory> history, std::uint32_t version)
      : history_(std::move(history)),
        version_(version),
        size_(history_->at(version).size),
        head_(history_->head(version)),
        settings_(&history_->settings(version)),
        seats_(&history_->seats(settings_->seating)) {}

  [[nodiscard]] const PublicKey& authority() const override { return history_->header().authority; }
  [[nodiscard]] const PublicKey& signer() const override { return settings_->signer; }
  [[nodiscard]] const std::optional<PublicKey>& spare() const override { return settings_->spare; }
  [[nodiscard]] std::uint32_t version() const override { return version_; }
  [[nodiscard]] const MineRules& rules() const override { return settings_->rules; }
  [[nodiscard]] TrueTime sealed() const override { return history_->header().effective; }
  [[nodiscard]] Era era() const override { return settings_->era; }
  [[nodiscard]] DeviceId size() const override { return size_; }
  [[nodiscard]] bool has_anchors() const override { return settings_->has_anchors; }
  [[nodiscard]] std::span<const DeviceId> voters() const override { return seats_->voters; }
  [[nodiscard]] std::size_t faulty_voters() const override { return seats_->faulty; }
  [[nodiscard]] std::uint32_t seating() const override { return settings_->seating; }
  [[nodiscard]] const Scheme& scheme() const override { return history_->scheme(); }
  [[nodiscard]] Digest head() const override { return head_; }

  [[nodiscard]] const Seats* seats(std::uint32_t seating) const override {
    return seating <= settings_->seating ? &history_->seats(seating) : nullptr;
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

  Checked<RosterPtr> extended(ByteView updates) const override {
    if (version_ != history_->newest()) {
      const auto file = std::make_shared<const Bytes>(roster_bytes(*this));
      const auto [alone, problem] = read_roster(*file, file, scheme());
      return problem ? problem : alone->extended(updates);
    }
    const auto longer = std::make_shared<RosterHistory>(*history_);
    if (Problem problem = longer->extend(updates)) return problem;
    return RosterPtr(std::make_shared<SignedRoster>(longer, longer->newest()));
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
  DeviceId size_;
  Digest head_;
  const RosterHistory::Settings* settings_;
  const Seats* seats_;
};

}  // namespace

Checked<RosterPtr> read_roster(ByteView file, std::shared_ptr<const void> owner, const Scheme& scheme,
                               RosterShelf* shelf) {
  const auto history = std::make_shared<RosterHistory>(scheme, shelf);
  if (Problem problem = history->open(file, std::move(owner))) return problem;
  return RosterPtr(std::make_shared<SignedRoster>(history, history->newest()));
}

Bytes roster_bytes(const Roster& roster, std::uint64_t offset, std::size_t most) {
  Writer out;
  for (std::uint32_t version = 0; version <= roster.version() && out.view().size() < most; ++version) {
    ByteView section = roster.section(version);
    const auto skipped = static_cast<std::size_t>(std::min<std::uint64_t>(offset, section.size()));
    offset -= skipped;
    section = section.subspan(skipped);
    out.raw(section.first(std::min(section.size(), most - out.view().size())));
  }
  return out.take();
}

bool is_live(const Roster& roster, DeviceId device, const PublicKey& key) {
  const std::vector<KeyTerm> held = roster.keys(device);
  return std::any_of(held.begin(), held.end(),
                     [&](const KeyTerm& term) { return term.key == key && !term.ended; });
}

}  // namespace meshtime
