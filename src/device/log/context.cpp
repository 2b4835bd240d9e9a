#include "device/log/context.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxTagged = 6;
constexpr std::size_t kMaxCommon = 24;

}  // namespace

Context::Context(Identity identity, const TimeSource& source, Counter start)
    : time(source),
      now(start),
      random(~identity.boot),
      air_load(identity.roster->rules().ratings, identity.on_battery),
      identity_(std::move(identity)) {
  set_credentials(identity_.roster, identity_.key);
}

void Context::set_credentials(RosterPtr roster, const KeyPair& key) {
  identity_.roster = std::move(roster);
  identity_.key = key;
  terms_ = make_blob(pack_terms(terms_of(*identity_.roster)), scheme());
}

bool Context::is_peer(DeviceId device) const {
  const auto entry = roster().entry(device);
  return entry && !entry->revoked && device != self();
}

bool Context::is_vehicle(DeviceId device) const {
  const auto entry = roster().entry(device);
  return entry && entry->vehicle;
}

bool Context::verify(const SignedItem& letter) const {
  return letter.from != self() && roster().verify(letter.from, signed_bytes(letter), letter.signature);
}

SignedItem Context::letter(SignedItem::Kind kind, DeviceId to, ByteView body) const {
  SignedItem letter{kind, self(), to, body};
  letter.signature = sign(signed_bytes(letter));
  return letter;
}

Nanos Context::beacon_period() const {
  return 1000 * kSecond / std::max<std::int64_t>(1, roster().rules().frames_per_ks);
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

std::optional<Blob> Context::find_common(const Tag& tag) {
  if (tag == terms_.tag) return terms_;
  note_common_parts(0);
  for (const Common& known : common_) {
    if (known.blob.tag == tag) return known.blob;
  }
  return std::nullopt;
}

SharedBytes Context::settled_common_part() const {
  const auto settled = std::find_if(common_.rbegin(), common_.rend(), [&](const Common& one) {
    return now - one.first_seen >= 3 * beacon_period();
  });
  return settled == common_.rend() ? nullptr : settled->blob.bytes;
}

// Lines that soon gave way to newer ones may never have been in another device's evidence.
bool Context::is_widely_known(const Blob& blob) const {
  const auto place = std::ranges::find(common_, blob.tag, [](const Common& one) { return one.blob.tag; });
  if (place == common_.end() || common_.end() - place > std::ptrdiff_t{kMaxCommon} / 2) return false;
  const Counter replaced = place + 1 == common_.end() ? now : (place + 1)->first_seen;
  return replaced - place->first_seen >= 8 * beacon_period();
}

void Context::note_common_parts(Nanos unless_within) {
  if (now - common_noted_ < unless_within) return;
  common_noted_ = now;
  for (const SharedBytes& part : time.evidence(now)) {
    const auto same = [&](const Common& old) { return *old.blob.bytes == *part; };
    if (!time.is_common(*part) || std::any_of(common_.rbegin(), common_.rend(), same)) continue;
    if (common_.size() == kMaxCommon) common_.erase(common_.begin());
    common_.push_back({{tag_of(*part, scheme()), part}, now});
  }
}

Answer withheld(const Answer& answer) {
  const Reason reason = answer.status == Status::unsynchronized ? answer.reason : Reason::confirming_floor;
  return {.reason = reason, .counter = answer.counter, .boot = answer.boot, .era = answer.era};
}

}  // namespace meshtime
