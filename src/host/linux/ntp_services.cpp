#include "host/linux/ntp_services.h"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <netinet/in.h>

#include <bit>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "common/base/random.h"
#include "common/base/rounding.h"
#include "common/utc/utc.h"
#include "host/ntp/exchange.h"
#include "host/ntp/lineage.h"
#include "host/os/entropy.h"

namespace meshtime {
namespace {

constexpr int kSilentPolls = 5;
/// Servers that limit their clients' rate take a request sooner than this amiss.
constexpr Nanos kLeastHeadway = 2 * kSecond;
constexpr Nanos kInStep = 250 * kMillisecond;
constexpr Nanos kSlowestPoll = 32 * kSecond;

std::uint32_t hash_of(std::string_view text) {
  std::uint64_t name = 0;
  for (const char letter : text) name = mix(name + static_cast<std::uint8_t>(letter));
  return static_cast<std::uint32_t>(name) | 1U;
}

bool is_loopback(const std::string& address) {
  return address.starts_with("127.") || address.starts_with("[::1]");
}

std::uint32_t name_of(std::uint32_t id) { return hash_of(ntp::dotted(id) + ":123"); }

/// Anchors that ask one server give it the same name, as do servers that follow it. A loopback address is
/// another one on each host.
std::uint32_t name_of(const Address& server) {
  const std::string text = server.text();
  if (is_loopback(text)) {
    std::string boot;
    if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot)) boot = std::to_string(random_word());
    std::error_code none;
    return hash_of(text + boot + std::filesystem::read_symlink("/proc/self/ns/net", none).string());
  }
  if (server.storage.ss_family != AF_INET6 || !text.ends_with(":123")) return hash_of(text);
  const auto& address = reinterpret_cast<const sockaddr_in6*>(server.get())->sin6_addr;
  return name_of(ntp::reference_id_of(std::bit_cast<std::array<std::uint8_t, 16>>(address)));
}

/// Other hosts know a server on this one by this one's addresses. The kernel lists IPv4's first.
decltype(FeedSource::aliases) aliases_of(const Address& server) {
  decltype(FeedSource::aliases) names{};
  ifaddrs* first = nullptr;
  if (!is_loopback(server.text()) || getifaddrs(&first) != 0) return names;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  std::size_t count = 0;
  for (const ifaddrs* each = first; each != nullptr && count < names.size(); each = each->ifa_next) {
    const int family = each->ifa_addr != nullptr ? each->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    Address own{.size = family == AF_INET ? socklen_t{sizeof(sockaddr_in)} : socklen_t{sizeof(sockaddr_in6)}};
    std::memcpy(&own.storage, each->ifa_addr, own.size);
    // Both families have their port in the same place.
    reinterpret_cast<sockaddr_in&>(own.storage).sin_port =
        reinterpret_cast<const sockaddr_in&>(server.storage).sin_port;
    if (const std::string text = own.text(); !is_loopback(text) && !text.starts_with("[fe80:"))
      names.at(count++) = name_of(own);
  }
  return names;
}

/// The server from which that one has its time, by its reference id (RFC 5905, 7.3). At stratum 1 that is
/// only a kind of receiver, and ntpd gives its own receivers addresses that begin with 127.
std::uint32_t upstream_of(const ntp::Packet& reply) {
  const std::uint32_t id = reply.reference_id;
  if (const auto mark = ntp::fingerprint(reply)) return static_cast<std::uint32_t>(mix(*mark)) | 1U;
  return reply.stratum < 2 || id == 0 || id >> 24U == 127 ? 0 : name_of(id);
}

}  // namespace

NtpAnchor::NtpAnchor(const NtpAnchorConfig& config, Oscillator& oscillator, ForeignClock& wall)
    : config_(config),
      oscillator_(oscillator),
      socket_(udp_socket(config.server), wall),
      gate_("the NTP server " + config.server.text()),
      server_name_(name_of(config.server)) {}

void NtpAnchor::start(Port& port) {
  port_ = &port;
  port.watch(socket_.fd(), [this] { socket_.receive([this](const Datagram& datagram) { take(datagram); }); });
}

void NtpAnchor::report(ipc::Report& report) const {
  gate_.report(report);
  if (config_.poll > kSlowestPoll)
    report.warnings.emplace_back(
        "the NTP server is asked too seldom to anchor the mine: poll_s must be at most 32");
}

void NtpAnchor::on_wake() {
  next_poll_ = host_now() + config_.poll;
  if (nonce_ && ++unanswered_ >= kSilentPolls) gate_.note_silence("it does not reply");
  // The nonce stands in for the transmit time. It ties a reply to this one request, and tells nothing.
  nonce_ = random_word();
  if (!std::exchange(answering_, false)) {
    // A connection keeps the address that the host had when it was made.
    config_.server.follow_interface();
    const sockaddr none{.sa_family = AF_UNSPEC};
    if (connect(socket_.fd(), &none, sizeof none) != 0 ||
        connect(socket_.fd(), config_.server.get(), config_.server.size) != 0)
      return;
  }
  socket_.send_stamped(encode(ntp::Packet{.transmit = *nonce_}), config_.server);
}

void NtpAnchor::take(const Datagram& datagram) {
  const auto reply = ntp::decode(datagram.bytes);
  if (!reply || reply->mode != ntp::kServerMode || reply->origin != nonce_) return;
  nonce_.reset();
  unanswered_ = 0;
  answering_ = true;
  if (const auto poll = ntp::poll_after(*reply, config_.poll); poll != config_.poll) {
    config_.poll = poll.value_or(config_.poll);
    next_poll_ = poll ? host_now() + *poll : HostTime::never();
  }

  const Counter arrived = oscillator_.at(datagram.arrived);
  const ntp::Sample sample = judge_.judge(*reply, {oscillator_.at(socket_.departure().any_copy), arrived},
                                          posix_from_tai(latest_known_date(port_->roster()).ns));
  if (!sample.problem.empty()) return gate_.drop(sample.problem, next_poll_ == HostTime::never());
  if (const std::string why = ntp::why_untraced(*reply); !why.empty() && config_.source.empty()) {
    return gate_.drop(
        why +
        ". So it may be serving its own clock, or be one feed with another anchor's. Ask a server "
        "that has a receiver, or name the one behind this as `source` in [anchor]");
  }
  oscillator_.now();  // Throws if the host slept during the exchange.
  FeedSource source{server_name_, upstream_of(*reply), config_.source.empty() ? 0 : hash_of(config_.source),
                    aliases_of(config_.server)};
  if (ntp::fingerprint(*reply)) {
    // A fingerprint may last only a second, so anchors ask at the same instants, by their servers' own time.
    const std::uint64_t poll_s = std::bit_ceil(static_cast<std::uint64_t>(divide_up(config_.poll, kSecond)));
    source.poll_s = static_cast<std::uint8_t>(std::min<std::uint64_t>(poll_s, kSlowestPoll / kSecond));
    const Nanos poll = static_cast<Nanos>(poll_s) * kSecond;
    const Nanos late = (sample.time.middle().ns - kSecond / 2 + kInStep) % poll - kInStep;
    const bool is_too_soon = late >= kInStep && poll - late < kLeastHeadway;
    if (poll_s > 1) next_poll_ = host_now() + (is_too_soon ? 2 : 1) * poll - late;
  }
  gate_.offer(*port_, {arrived, sample.time.middle(), sample.time.half_width(), source}, true);
}

NtpServer::NtpServer(const Address& listen, Oscillator& oscillator, ForeignClock& wall)
    : oscillator_(oscillator), socket_(udp_listener(listen), wall) {}

void NtpServer::close(Port& port) { port.unwatch(socket_.fd()); }

void NtpServer::start(Port& port) {
  const auto serve = [this, &port](const Datagram& datagram) {
    const auto request = ntp::decode(datagram.bytes);
    if (!request) return;
    auto at_arrival = port.answer(oscillator_.at(datagram.arrived)).true_interval;
    if (at_arrival && !doubt_about(at_arrival->latest, true, port.roster()).empty()) at_arrival.reset();
    const auto reply = ntp::reply_to(*request, at_arrival, port.answer(oscillator_.now()).true_interval);
    if (reply) socket_.reply(encode(*reply), datagram);
  };
  port.watch(socket_.fd(), [this, serve] { socket_.receive(serve); });
}

}  // namespace meshtime
