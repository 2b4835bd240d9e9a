#include "host/linux/card.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/ethtool.h>
#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "common/base/error.h"

namespace meshtime {
namespace {

bool ask(const Descriptor& socket, const std::string& interface, unsigned long what, void* data) {
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = static_cast<char*>(data);
  return ioctl(socket.get(), what, &request) == 0;
}

bool stamps_everything(const hwtstamp_config& config) {
  return config.tx_type == HWTSTAMP_TX_ON && config.rx_filter == HWTSTAMP_FILTER_ALL;
}

}  // namespace

ForeignClock use_card_clock(const Descriptor& socket, const std::string& interface) {
  constexpr unsigned kNeeded =
      SOF_TIMESTAMPING_TX_HARDWARE | SOF_TIMESTAMPING_RX_HARDWARE | SOF_TIMESTAMPING_RAW_HARDWARE;
  ethtool_ts_info info{.cmd = ETHTOOL_GET_TS_INFO};
  if (!ask(socket, interface, SIOCETHTOOL, &info) || (info.so_timestamping & kNeeded) != kNeeded ||
      info.phc_index < 0 || (info.rx_filters & 1U << HWTSTAMP_FILTER_ALL) == 0) {
    throw BadInput(
        fmt::format(R"({} cannot stamp every frame in hardware: use timestamps = "kernel")", interface));
  }
  hwtstamp_config config{};
  if (!ask(socket, interface, SIOCGHWTSTAMP, &config) || !stamps_everything(config)) {
    config = {.tx_type = HWTSTAMP_TX_ON, .rx_filter = HWTSTAMP_FILTER_ALL};
    if (!ask(socket, interface, SIOCSHWTSTAMP, &config)) {
      throw_errno("cannot switch on hardware timestamps on " + interface + ", which needs CAP_NET_ADMIN");
    }
  }
  const std::string path = fmt::format("/dev/ptp{}", info.phc_index);
  Descriptor clock(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!clock) throw_errno(fmt::format("cannot open {}, the clock of {}", path, interface));
  return ForeignClock(std::move(clock));
}

}  // namespace meshtime
