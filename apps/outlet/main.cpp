// Serves a gateway's archive to mirrors. meshtimed starts it if its configuration has gateway.listen. As a
// program of its own, it costs other devices no memory, and no mirror can hold up the time.
#include <cstdio>
#include <thread>

#include "host/os/child.h"
#include "mirror/channel.h"
#include "mirror/outlet.h"

int main(int count, char** words) {
  using namespace meshtime;
  if (count != 4) {
    (void)std::fputs("meshtimed starts this program itself: put gateway.listen in its configuration\n",
                     stderr);
    return 2;
  }
  serve_daemon([&] {
    return std::thread(mirror::run_outlet, mirror::tcp_listener(Address::parse(words[2], 0)), words[1],
                       words[3]);
  });
}
