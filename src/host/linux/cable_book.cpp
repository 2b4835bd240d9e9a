#include "host/linux/cable_book.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/text.h"
#include "device/roster/roster.h"
#include "host/os/address_list.h"

namespace meshtime {
namespace {

/// In place of the version with which the device's messages begin. The sender follows in both.
constexpr std::uint8_t kDirectory = 0;
constexpr std::uint8_t kQuestion = 0;
constexpr std::uint8_t kAnswer = 1;
constexpr std::size_t kDatagramBytes = 1200;
constexpr std::size_t kHints = 2;
/// By then a known address has been tried, and has answered if it can.
constexpr int kRoundsToAnswer = 2;

DeviceId read_gateway(Reader& in) { return static_cast<DeviceId>(in.varint(kMaxDevices)); }

}  // namespace

CableBook::CableBook(DeviceId self, const Address& own, std::vector<Address> seeds, std::string_view saved)
    : self_(self), seeds_(std::move(seeds)) {
  for (const auto& [gateway, address] : parse_address_list(saved, own)) gateways_[gateway].last = address;
}

std::string CableBook::text() const {
  std::string lines;
  for (const auto& [gateway, entry] : gateways_) {
    if (entry.last) lines += fmt::format("{} {}\n", gateway, without_interface(*entry.last));
  }
  return lines;
}

bool CableBook::believes(Entry& entry, const Address& from, HostTime now) const {
  if (entry.last == from || std::ranges::count(entry.hints, from) > 0 || std::ranges::count(seeds_, from) > 0)
    return true;
  if (!entry.last && entry.hints.empty() && (seeds_.empty() || entry.rounds_sought == kRoundsToAnswer))
    return true;
  if (!entry.elsewhere_since || now - *entry.elsewhere_since > kProofLasts) entry.elsewhere_since = now;
  return now - *entry.elsewhere_since >= kRoundsToAnswer * kRound;
}

void CableBook::on_proof(const Address& from, DeviceId gateway, HostTime now) {
  Entry& entry = gateways_[gateway];
  // Whoever can see the cable can repeat a fresh message from elsewhere.
  if (now < entry.proven_until && entry.last != from) return;
  if (believes(entry, from, now)) entry = {from, now + kProofLasts};
}

bool CableBook::is_proven(const Address& address, HostTime now) const {
  return std::ranges::any_of(gateways_, [&](const auto& each) {
    return now < each.second.proven_until && each.second.last == address;
  });
}

void CableBook::suggest(DeviceId gateway, const Address& address) {
  const auto found = gateways_.find(gateway);
  if (found == gateways_.end() || found->second.last == address) return;
  std::deque<Address>& hints = found->second.hints;
  std::erase(hints, address);
  hints.push_back(address);
  if (hints.size() > kHints) hints.pop_front();
}

std::vector<Address> CableBook::route(DeviceId gateway, std::size_t probes, HostTime now, bool is_greeting) {
  Entry& entry = gateways_[gateway];
  if (entry.last && now < entry.proven_until) return {*entry.last};
  std::vector<Address> tries(entry.hints.begin(), entry.hints.end());
  if (entry.last) tries.push_back(*entry.last);
  const std::optional<Address> caller = std::exchange(entry.caller, std::nullopt);
  const bool may_reply = caller && (is_greeting || std::ranges::count(tries, *caller) > 0);
  if (tries.size() > probes || now < entry.probe_from) tries.clear();
  if (!tries.empty()) entry.probe_from = now + kRound;
  if (may_reply && std::ranges::count(tries, *caller) == 0) tries.push_back(*caller);
  return tries;
}

bool CableBook::is_sought_at(DeviceId gateway, const Address& address, HostTime now) const {
  const auto found = gateways_.find(gateway);
  if (found == gateways_.end() || now < found->second.proven_until) return false;
  return found->second.last == address || std::ranges::count(found->second.hints, address) > 0;
}

Writer CableBook::start(std::uint8_t kind, std::uint64_t nonce) const {
  Writer out;
  out.byte(kDirectory);
  out.varint(self_);
  out.byte(kind);
  out.word(nonce);
  return out;
}

std::vector<CableBook::Datagram> CableBook::ask(std::uint64_t nonce, std::size_t probes, HostTime now) {
  nonce_ = nonce;
  std::vector<Datagram> questions;
  std::vector<Address> known;
  Writer wanted = start(kQuestion, nonce);
  for (auto& [gateway, entry] : gateways_) {
    if (entry.last && now < entry.proven_until) {
      known.push_back(*entry.last);
    } else {
      wanted.varint(gateway);
      entry.rounds_sought = std::min(entry.rounds_sought + 1, kRoundsToAnswer);
    }
  }
  const bool lacks_any = known.size() < gateways_.size();
  for (std::size_t left = seeds_.size(); lacks_any && left > 0 && questions.size() < probes; --left) {
    Address& seed = seeds_[next_seed_++ % seeds_.size()];
    seed.follow_interface();
    if (std::ranges::count(known, seed) == 0) questions.push_back({seed, start(kQuestion, nonce).take()});
  }
  if (lacks_any && !known.empty()) questions.push_back({known[nonce % known.size()], wanted.take()});
  asked_.clear();
  for (const Datagram& question : questions) asked_.push_back(question.to);
  return questions;
}

/// A stranger learns only who is here, in no more datagrams than it sent.
std::vector<CableBook::Datagram> CableBook::answer(const Address& asker, std::uint64_t nonce, Reader wanted,
                                                   HostTime now) const {
  std::vector<Datagram> answers;
  Writer out = start(kAnswer, nonce);
  for (std::size_t left = is_proven(asker, now) ? gateways_.size() : 0; left > 0 && !wanted.rest().empty();
       --left) {
    const auto found = gateways_.find(read_gateway(wanted));
    if (found == gateways_.end()) continue;
    const Entry& entry = found->second;
    if (!entry.last || now >= entry.proven_until) continue;
    if (out.view().size() >= kDatagramBytes)
      answers.push_back({asker, std::exchange(out, start(kAnswer, nonce)).take()});
    out.varint(found->first);
    out.sized(bytes_of(without_interface(*entry.last)));
  }
  answers.push_back({asker, out.take()});
  return answers;
}

std::optional<std::vector<CableBook::Datagram>> CableBook::take(const Address& from, ByteView bytes,
                                                                HostTime now) {
  Reader in(bytes);
  const bool is_for_the_device = in.byte() != kDirectory;
  const DeviceId sender = read_gateway(in);
  if (is_for_the_device) {
    if (gateways_.contains(sender)) gateways_[sender].caller = from;
    return std::nullopt;
  }
  const std::uint8_t kind = in.byte();
  const auto nonce = in.word<std::uint64_t>();
  if (in.ok() && kind == kQuestion) return answer(from, nonce, in, now);
  if (in.ok() && kind == kAnswer && nonce == nonce_ && std::ranges::count(asked_, from) > 0) {
    suggest(sender, from);
    while (!in.rest().empty()) {
      const DeviceId gateway = read_gateway(in);
      if (const auto address = told_address(as_text(in.sized()), from)) suggest(gateway, *address);
    }
  }
  return std::vector<Datagram>();
}

}  // namespace meshtime
