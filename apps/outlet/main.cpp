// Serves a gateway's archive to mirrors. meshtimed starts it if its configuration has gateway.listen. As a
// program of its own, it costs other devices no memory, and no mirror can hold up the time.
#include <cstdio>
#include <thread>

#include "common/base/text.h"
#include "host/os/child.h"
#include "mirror/channel.h"
#include "mirror/outlet.h"

int main(int count, char** words) {
  using namespace meshtime;
  if (count < 4) {
    (void)std::fputs("meshtimed starts this program itself: put gateway.listen in its configuration\n",
                     stderr);
    return 2;
  }
  mirror::Outlet outlet{.folder = words[1], .archive = words[3]};
  if (const auto days = count > 4 ? parse_number<int>(words[4]) : std::nullopt)
    outlet.retention = {std::chrono::days(*days), {words + 5, words + count}};
  Briefings briefings;
  const auto start = [&] {
    return std::thread(mirror::run_outlet, mirror::tcp_listener(Address::parse(words[2], 0)), outlet,
                       std::ref(briefings));
  };
  serve_daemon(start, briefings);
}
