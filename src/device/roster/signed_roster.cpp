#include "device/roster/signed_roster.h"

#include "device/roster/history.h"

namespace meshtime {
namespace {

using roster_format::Change;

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
  [[nodiscard]] bool spare_is_guarded() const override { return !settings_->guarded_spares.empty(); }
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

  [[nodiscard]] Site site(DeviceId device) const override {
    Site site;
    each(Change::site, device, [&](Reader in, auto) { site = roster_format::read_site(in); });
    return site;
  }

  [[nodiscard]] std::vector<DeviceId> links(DeviceId device) const override {
    std::vector<DeviceId> links = listed(device);
    std::erase_if(links, [&](DeviceId other) { return !std::ranges::binary_search(listed(other), device); });
    return links;
  }

  [[nodiscard]] std::vector<LogCover> covers(DeviceId device) const override {
    std::vector<LogCover> covers;
    each(Change::cover, device,
         [&](Reader in, auto) { covers.push_back(roster_format::read_cover(in, device)); });
    return covers;
  }

  [[nodiscard]] bool verify(DeviceId device, ByteView message, const Signature& signature) const override {
    return signed_by(device, message, signature, [](const KeyTerm& term) { return !term.ended; });
  }

  [[nodiscard]] bool verify_past(DeviceId device, ByteView message,
                                 const Signature& signature) const override {
    return signed_by(device, message, signature, [](const KeyTerm&) { return true; });
  }

  [[nodiscard]] bool verify_evidence(DeviceId device, ByteView message,
                                     const Signature& signature) const override {
    return signed_by(device, message, signature, [](const KeyTerm& term) { return !term.heir; });
  }

  [[nodiscard]] std::vector<KeyTerm> keys(DeviceId device) const override {
    if (device >= size()) return {};
    return history_->keys(device, version_);
  }

  [[nodiscard]] std::optional<DeviceId> holder(const PublicKey& key) const override {
    return history_->holder(key, version_);
  }

  [[nodiscard]] RosterPtr at_version(std::uint32_t version) const override {
    return holds(version) ? std::make_shared<SignedRoster>(history_, version) : nullptr;
  }

  [[nodiscard]] std::vector<RosterPtr> branches() const override {
    std::vector<RosterPtr> found;
    for (const auto& [merged_in, branch] : history_->branches()) {
      if (merged_in <= version_) found.push_back(std::make_shared<SignedRoster>(branch, branch->newest()));
    }
    return found;
  }

  [[nodiscard]] ByteView section(std::uint32_t version) const override {
    return holds(version) ? history_->at(version).section : ByteView{};
  }

  Checked<RosterPtr> extended(ByteView updates) const override {
    const auto [longer, problem] = history_->extended(version_, updates);
    if (problem) return problem;
    return RosterPtr(std::make_shared<SignedRoster>(longer, longer->newest()));
  }

 private:
  [[nodiscard]] bool holds(std::uint32_t version) const {
    return version >= history_->header().version && version <= version_;
  }

  template <class Take>
  void each(Change change, DeviceId device, Take take) const {
    history_->amendments().each(change, device, version_, take);
  }

  /// The device's own side of its links.
  [[nodiscard]] std::vector<DeviceId> listed(DeviceId device) const {
    std::vector<DeviceId> links;
    each(Change::survey, device, [&](Reader in, auto) { links = roster_format::read_links(in, device); });
    if (!links.empty() && history_->entry(device, version_).vehicle) links.clear();
    return links;
  }

  [[nodiscard]] bool signed_by(DeviceId device, ByteView message, const Signature& signature,
                               bool (*counts)(const KeyTerm&)) const {
    if (device >= size()) return false;
    if (!history_->ever_changed(device)) {
      return scheme().verify(roster_format::entry_key(history_->entry_bytes(device)), message, signature);
    }
    const std::vector<KeyTerm> held = keys(device);
    return std::any_of(held.begin(), held.end(), [&](const KeyTerm& term) {
      return counts(term) && scheme().verify(term.key, message, signature);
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

RosterPtr Roster::find(std::uint32_t version, const Digest& head) const {
  if (RosterPtr own = at_version(version); own && own->head() == head) return own;
  for (const RosterPtr& branch : branches()) {
    if (RosterPtr theirs = branch->at_version(version); theirs && theirs->head() == head) return theirs;
  }
  return nullptr;
}

std::uint32_t last_shared_version(const Roster& a, const Roster& b) {
  std::uint32_t shared = 0;
  for (std::uint32_t most = std::min(a.version(), b.version()); shared < most;) {
    const std::uint32_t middle = most - (most - shared) / 2;
    if (a.at_version(middle)->head() == b.at_version(middle)->head()) {
      shared = middle;
    } else {
      most = middle - 1;
    }
  }
  return shared;
}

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

bool has_signed(const Roster& roster, const PublicKey& key) {
  bool is_signer = false;
  for (std::uint32_t version = roster_format::kFirstVersion + 1; version <= roster.version(); ++version) {
    const ByteView section = roster.section(version);
    Reader in(section);
    const roster_format::Update update = roster_format::read_update(in).value;
    if (update.change == Change::successor) is_signer = std::ranges::equal(update.items, key);
    if (is_signer && !is_signed_by_spare(update.change))
      return roster.scheme().verify(key, section.first(section.size() - sizeof(Signature)),
                                    in.array<sizeof(Signature)>());
  }
  return key == roster.authority();
}

bool is_live(const Roster& roster, DeviceId device, const PublicKey& key) {
  const std::vector<KeyTerm> held = roster.keys(device);
  return std::any_of(held.begin(), held.end(),
                     [&](const KeyTerm& term) { return term.key == key && !term.ended; });
}

}  // namespace meshtime
