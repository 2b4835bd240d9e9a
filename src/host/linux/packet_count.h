// Only an administrator may list the firewall's rules, but anybody may count the packets that leave.
#pragma once

#include <cstdint>
#include <optional>

namespace meshtime {

/// How many packets of that address family this thread's network namespace has sent, with the copies that
/// its firewall made. Absent if the kernel does not say.
std::optional<std::uint64_t> packets_sent(int family);

}  // namespace meshtime
