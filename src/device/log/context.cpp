#include "device/log/context.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxTagged = 6;
constexpr std::size_t kMaxCommon = 24;
constexpr std::size_t kMaxRemembered = 4096;

}  // namespace

Context::Context(Identity identity, const TimeSource& source, Air& radio, Uptime start)
    : net::Context(std::move(identity), radio, start),
      time(source),
      terms_(make_blob(pack_terms(terms_of(roster())), scheme())) {}

void Context::set_credentials(RosterPtr roster, const KeyPair& key) {
  terms_ = make_blob(pack_terms(terms_of(*roster)), roster->scheme());
  census_.reset();
  net::Context::set_credentials(std::move(roster), key);
}

RosterCounts Context::census() const {
  return census_ ? *census_ : census_.emplace(RosterCounts::of(roster(), self()));
}

bool Context::is_revoked(DeviceId device) const {
  const std::optional<RosterEntry> entry = roster().entry(device);
  return entry && entry->revoked;
}

bool Context::is_anothers(const Entry& entry) const {
  return std::ranges::any_of(roster().keys(self()), [&](const KeyTerm& term) {
    const auto& binding = entry.terms.binding;
    const RosterPtr then =
        term.heir && binding ? roster().find(entry.terms.roster_version, binding->digest) : nullptr;
    return then && then->entry(self()).value_or(RosterEntry{}).key == term.key;
  });
}

Blob Context::tagged(const SharedBytes& part) {
  const auto found =
      std::find_if(tagged_.begin(), tagged_.end(), [&](const Blob& blob) { return blob.bytes == part; });
  if (found != tagged_.end()) {
    std::rotate(found, found + 1, tagged_.end());
  } else {
    if (tagged_.size() == kMaxTagged) tagged_.erase(tagged_.begin());
    tagged_.push_back({tag_of(*part, scheme()), part});
  }
  return tagged_.back();
}

SharedBytes Context::find_common(const ShortTag& tag) {
  note_common_parts(0);
  for (const Common& known : common_) {
    if (short_tag(known.blob.tag) == tag) return known.blob.bytes;
  }
  const auto found = remembered_.find(tag);
  return found == remembered_.end() ? nullptr : found->second;
}

void Context::remember_common(const Blob& blob) {
  if (!remembered_.insert_or_assign(short_tag(blob.tag), blob.bytes).second) return;
  remembered_order_.push_back(short_tag(blob.tag));
  if (remembered_.size() <= kMaxRemembered) return;
  remembered_.erase(remembered_order_.front());
  remembered_order_.pop_front();
}

SharedBytes Context::settled_common_part() const {
  const auto settled = std::find_if(common_.rbegin(), common_.rend(), [&](const Common& one) {
    return now - one.first_seen >= 3 * air.beacon_period();
  });
  return settled == common_.rend() ? nullptr : settled->blob.bytes;
}

// Lines that soon gave way to newer ones may never have been in another device's evidence.
bool Context::is_widely_known(const Blob& blob, bool if_old) const {
  const auto place = std::ranges::find(common_, blob.tag, [](const Common& one) { return one.blob.tag; });
  if (place == common_.end() || common_.end() - place > std::ptrdiff_t{kMaxCommon} / 2) return if_old;
  const Uptime replaced = place + 1 == common_.end() ? now : (place + 1)->first_seen;
  return replaced - place->first_seen >= 8 * air.beacon_period();
}

void Context::note_common_parts(Nanos unless_within) {
  if (now - common_noted_ < unless_within) return;
  common_noted_ = now;
  for (const SharedBytes& part : time.evidence(time.counter())) {
    const auto same = [&](const Common& old) { return *old.blob.bytes == *part; };
    if (!time.is_common(*part) || std::any_of(common_.rbegin(), common_.rend(), same)) continue;
    if (common_.size() == kMaxCommon) common_.erase(common_.begin());
    common_.push_back({{tag_of(*part, scheme()), part}, now});
    if (is_gateway(self())) remember_common(common_.back().blob);
  }
}

Answer withheld(const Answer& answer) {
  const Reason reason = answer.status == Status::unsynchronized ? answer.reason : Reason::confirming_floor;
  return {.reason = reason, .counter = answer.counter, .boot = answer.boot, .era = answer.era};
}

}  // namespace meshtime
