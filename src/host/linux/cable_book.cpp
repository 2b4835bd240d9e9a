#include "host/linux/cable_book.h"

#include <fmt/core.h>
#include <netinet/in.h>

#include <algorithm>
#include <sstream>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/roster.h"

namespace meshtime {
namespace {

/// In place of the version with which the device's messages begin. The sender follows in both.
constexpr std::uint8_t kDirectory = 0;
constexpr std::uint8_t kQuestion = 0;
constexpr std::uint8_t kAnswer = 1;
constexpr std::size_t kDatagramBytes = 1200;
constexpr std::size_t kHints = 2;

DeviceId read_gateway(Reader& in) { return static_cast<DeviceId>(in.varint(kMaxDevices)); }

const sockaddr_in6& as_ipv6(const Address& address) {
  return *reinterpret_cast<const sockaddr_in6*>(address.get());
}

enum class Reach : std::uint8_t { no_host, this_host, this_link, anywhere };

Reach reach_of(const Address& address) {
  if (address.storage.ss_family == AF_INET) {
    const std::uint32_t net =
        ntohl(reinterpret_cast<const sockaddr_in*>(address.get())->sin_addr.s_addr) >> 24U;
    if (net == IN_LOOPBACKNET) return Reach::this_host;
    return net == 0 || net >= 224 ? Reach::no_host : Reach::anywhere;
  }
  const in6_addr& host = as_ipv6(address).sin6_addr;
  if (IN6_IS_ADDR_LOOPBACK(&host)) return Reach::this_host;
  if (IN6_IS_ADDR_LINKLOCAL(&host)) return Reach::this_link;
  return host.s6_addr[0] == 0 || host.s6_addr[0] == 0xFF ? Reach::no_host : Reach::anywhere;
}

/// An interface's name means nothing to another host.
std::string without_interface(const Address& address) {
  std::string text = address.text();
  if (const std::size_t mark = text.find('%'); mark != std::string::npos)
    text.erase(mark, text.find(']') - mark);
  return text;
}

}  // namespace

CableBook::CableBook(DeviceId self, Address own, std::vector<Address> seeds, std::string_view saved)
    : self_(self), own_(std::move(own)), seeds_(std::move(seeds)) {
  std::istringstream lines{std::string(saved)};
  for (std::string line; std::getline(lines, line);) {
    const auto gateway = parse_number<DeviceId>(line.substr(0, line.find(' ')));
    if (const auto address = read_address(line.substr(line.find(' ') + 1), own_); gateway && address)
      gateways_[*gateway].last = address;
  }
}

std::string CableBook::text() const {
  std::string lines;
  for (const auto& [gateway, entry] : gateways_) {
    if (entry.last) lines += fmt::format("{} {}\n", gateway, without_interface(*entry.last));
  }
  return lines;
}

std::optional<Address> CableBook::read_address(std::string_view text, const Address& teller) const try {
  if (text.find('%') != std::string_view::npos) return std::nullopt;
  Address address = Address::parse(std::string(text), 0);
  if (address.storage.ss_family != own_.storage.ss_family) return std::nullopt;
  const Reach reach = reach_of(address);
  if (reach == Reach::no_host || (reach != Reach::anywhere && reach != reach_of(teller))) return std::nullopt;
  if (reach == Reach::this_link)
    reinterpret_cast<sockaddr_in6*>(&address.storage)->sin6_scope_id = as_ipv6(teller).sin6_scope_id;
  return address;
} catch (const BadInput&) {
  return std::nullopt;
}

void CableBook::on_proof(const Address& from, DeviceId gateway, HostTime now) {
  Entry& entry = gateways_[gateway];
  // Whoever can see the cable can repeat a fresh message from elsewhere.
  if (now < entry.proven_until && entry.last != from) return;
  entry = {from, now + kProofLasts};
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

std::vector<Address> CableBook::route(DeviceId gateway, std::size_t probes, HostTime now) {
  Entry& entry = gateways_[gateway];
  if (entry.last && now < entry.proven_until) return {*entry.last};
  if (const auto caller = std::exchange(entry.caller, std::nullopt)) return {*caller};
  std::vector<Address> tries(entry.hints.begin(), entry.hints.end());
  if (entry.last) tries.push_back(*entry.last);
  if (tries.empty() || tries.size() > probes || now < entry.probe_from) return {};
  entry.probe_from = now + kRound;
  return tries;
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
  for (const auto& [gateway, entry] : gateways_) {
    if (entry.last && now < entry.proven_until) {
      known.push_back(*entry.last);
    } else {
      wanted.varint(gateway);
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
      if (const auto address = read_address(as_text(in.sized()), from)) suggest(gateway, *address);
    }
  }
  return std::vector<Datagram>();
}

}  // namespace meshtime
